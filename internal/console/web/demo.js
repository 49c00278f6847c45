// The demo's controls. The server has no such routes for any other network.

import {h, card, path, tone} from './dom.js'
import {store, api, refresh, machines} from './store.js'
import {sentence} from './format.js'
import {orderFor} from './send.js'

let traffic = false, problem = ''

async function act(action) {
  try {
    problem = ''
    await action()
  } catch (error) {
    problem = sentence(error.message)
  }
  await refresh()
}

const isDown = node => machines()[node] === 'down'
const toggle = node => act(() => api(`demo/${isDown(node) ? 'start' : 'kill'}?${new URLSearchParams({node})}`, {}))

const ambush = () => act(async () => {
  const p = await api('demo/ambush', {})
  location.hash = path('payment', p.sender, p.key)
})

const below = n => Math.floor(Math.random() * n)

// sample makes random payments, each worth about a euro or two, for as long as it is on and seen.
async function sample() {
  if (!traffic) return
  setTimeout(sample, -Math.log(1 - Math.random()) * 80)
  if (document.hidden) return
  const {ledgers} = store.net, i = below(ledgers.length), from = ledgers[i], to = ledgers[(i + 1 + below(ledgers.length - 1)) % ledgers.length]
  const order = {sender: `${from.id}:${below(10)}`, receiver: `${to.id}:${below(10)}`, mode: below(4) ? 'atomic' : 'universal',
    amount: (50 + below(200)) * (to.asset === 'KES' ? 100 : 1)}
  // With no quote to be had, the order goes in all the same, so that its refusal is counted.
  const quote = await api('quote', order).catch(() => ({mode: order.mode, cost: 1}))
  await api('pay', orderFor(order, quote)).catch(() => {})
}

export function demo() {
  const {ledgers, connectors, notaries} = store.net, nodes = machines()
  const both = member => [member, member + '/2'].filter(node => nodes[node])
  const button = (node, label = node) => h(`button.badge.chip.${tone(nodes[node])}`,
    {'aria-label': `${isDown(node) ? 'Restart' : 'Kill'} ${node}`, onclick: () => toggle(node)}, label, isDown(node) && ' ↻')
  return card('Break something', 'Click a node to kill or restart it',
    h('dl.nodes',
      ledgers.map(l => [h('dt', l.id), h('dd.chips', [...l.replicas.map(r => r.name), ...both(l.wallet)].map(node => button(node, node.replace(l.wallet, 'wallet').replace(l.id + '/', '#'))))]),
      h('dt', 'connectors'), h('dd.chips', connectors.flatMap(c => both(c.name)).map(node => button(node))),
      h('dt', 'notaries'), h('dd.chips', notaries.map(name => button(name)))),
    h('p.chips',
      h('button', {onclick: () => { traffic = !traffic; sample(); store.redraw() }}, traffic ? 'Stop the traffic' : 'Start some traffic'),
      h('button', {onclick: ambush}, 'Kill pacific in mid-payment')),
    problem && h('p.bad', problem))
}
