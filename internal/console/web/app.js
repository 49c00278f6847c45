import {h, patch, path, badge, empty, tone} from './dom.js'
import {store, refresh, machines, can} from './store.js'
import {count} from './format.js'
import {overview} from './overview.js'
import {ledgers, committees, undecided} from './members.js'
import {connectors, connector} from './connectors.js'
import {payments} from './payments.js'
import {payment} from './payment.js'
import {send} from './send.js'
import {accounts} from './accounts.js'
import {account} from './account.js'
import {found} from './history.js'
import {words} from './words.js'

const tabs = {overview, payments, accounts, ledgers, connectors, committees, words}
const pages = new Map(Object.entries({...tabs, payment, found, account, connector, send}))

function health() {
  const states = machines(), nodes = Object.keys(states)
  const down = nodes.filter(node => states[node] === 'down'), up = nodes.filter(node => tone(states[node]) === 'good')
  const stalled = store.net.ledgers.filter(l => l.stalled).map(l => l.id)
  const named = (names, noun) => names.length < 4 ? names.join(', ') : count(names.length, noun)
  const troubles = [stalled.length && `${named(stalled, 'ledger')} without a quorum`, undecided() && 'notaries without a quorum', down.length && `${named(down, 'node')} down`]
  if (troubles.some(Boolean)) return h('span.chips', troubles.filter(Boolean).map(text => badge('down', text)))
  if (!nodes.length) return undefined // It has only a wallet's token.
  return up.length === nodes.length ? badge('up', `All ${nodes.length} nodes up`) : badge('unknown', `${up.length} of ${nodes.length} nodes seen`)
}

// unescaped leaves a stray % as it is.
const unescaped = part => new URLSearchParams('=' + part.replace(/[+&]/g, encodeURIComponent)).get('')

// The page may change between the clicks of a double click, and the second would press whatever is there then.
addEventListener('click', event => {
  if (event.detail < 2 || !event.target.closest('button')) return
  event.preventDefault()
  event.stopPropagation()
}, {capture: true})

store.redraw = () => {
  const [name, ...parameters] = location.hash.slice(2).split('/').map(unescaped)
  const page = pages.has(name) ? name : 'overview', {net, trouble} = store
  patch(document.body, h('body',
    h('nav',
      h('a.brand', {href: '#/'}, h('img', {src: 'icon.svg', alt: ''}), 'relay'),
      Object.keys(tabs).map(tab => h('a.tab', {href: path(tab), 'aria-current': tab.startsWith(page) && 'page'}, tab)),
      h('span.health', net && !trouble && health()),
      net?.ledgers.some(l => can(l.id, 'pay')) && h('a.button.primary', {href: path('send')}, 'Send a payment')),
    h('div.trouble', {role: 'alert'}, trouble),
    h('main', {id: page, 'data-of': parameters.join('/'), class: trouble && 'stale'}, net ? pages.get(page)(...parameters) : !trouble && empty('Loading…'))))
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
