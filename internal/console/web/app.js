import {h, patch, path, badge, empty} from './dom.js'
import {store, refresh, isDown, isUp} from './store.js'
import {count} from './format.js'
import {overview} from './overview.js'
import {ledgers, committees} from './members.js'
import {connectors, connector} from './connectors.js'
import {payments} from './payments.js'
import {payment} from './payment.js'
import {send} from './send.js'
import {accounts} from './accounts.js'
import {account} from './account.js'
import {words} from './words.js'

const tabs = {overview, payments, accounts, ledgers, connectors, committees, words}
const pages = new Map(Object.entries({...tabs, payment, account, connector, send}))

function health() {
  const nodes = Object.keys(store.net.nodes), down = nodes.filter(isDown), up = nodes.filter(isUp)
  const stalled = store.net.ledgers.filter(l => l.stalled).map(l => l.id)
  if (stalled.length) return badge('down', `${stalled.length < 4 ? stalled.join(', ') : count(stalled.length, 'ledger')} without a quorum`)
  if (down.length) return badge('down', `${down.length < 4 ? down.join(', ') : count(down.length, 'node')} down`)
  return up.length === nodes.length ? badge('up', `All ${nodes.length} nodes up`) : badge('unknown', `${up.length} of ${nodes.length} nodes seen`)
}

store.redraw = () => {
  const [name, ...parameters] = location.hash.slice(2).split('/').map(decodeURIComponent)
  const page = pages.has(name) ? name : 'overview', {net, trouble} = store
  patch(document.body, h('body',
    h('nav',
      h('a.brand', {href: '#/'}, h('img', {src: 'icon.svg', alt: ''}), 'relay'),
      Object.keys(tabs).map(tab => h('a.tab', {href: path(tab), 'aria-current': tab.startsWith(page) && 'page'}, tab)),
      h('span.health', net && !trouble && health()),
      net?.ledgers.some(l => l.may_pay) && h('a.button.primary', {href: path('send')}, 'Send a payment')),
    h('div.trouble', {role: 'alert'}, trouble),
    h('main', {id: page, class: trouble && 'stale'}, net ? pages.get(page)(...parameters) : !trouble && empty('Loading…'))))
}

addEventListener('hashchange', () => {
  if (location.hash.startsWith('#token=')) return location.reload()
  store.redraw()
  scrollTo(0, 0)
  refresh()
})

// A hidden tab asks nothing, and a console that is asked nothing goes to sleep.
for (let pause = 300; ; pause = 1000) {
  if (!document.hidden) await refresh().catch(reportError)
  await new Promise(wake => setTimeout(wake, pause))
}
