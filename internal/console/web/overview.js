import {h, card, table, badge, empty, path} from './dom.js'
import {store} from './store.js'
import {number, duration, sum, count} from './format.js'
import {map} from './map.js'
import {chart} from './chart.js'
import {paymentTable} from './payments.js'
import {demo} from './demo.js'

const figure = (label, value, note, tone = '') => h('div.card.figure', h('h2', label), h(`strong.${tone}`, value), h('small', note))

export function overview() {
  const {net} = store, wallets = net.ledgers.filter(l => l.may_pay).length
  const needsToken = !wallets && empty('Payments are shown only with a wallet’s token.')
  const height = net.ledgers.length <= 3 ? 135 : 215 // Two charts are as tall as the map.
  const legend = (...series) => series.map(([colour, label]) => h(`span.badge.${colour}`, label))
  return [
    net.joining && card('Joining the network', 'Your node presents its own admission. Nobody else need copy a file.',
      table(['Node', 'Waits', 'Why'], Object.entries(net.joining).map(([name, a]) => [name, badge('unready', a.waiting), h('span.note', a.cause)]))),
    h('div.figures', figures(net, wallets)),
    h('div.split',
      card('Network', `${count(net.ledgers.length, 'ledger')} · ${count(net.connectors.length, 'connector')}` +
        (net.connectors.every(c => c.joins) ? '' : ' · other firms’ lines appear as your payments use them'), map()),
      h('div.stack',
        card('Payments a second', legend(['accent', 'paid'], ['bad', 'failed']), needsToken ||
          chart(net.seconds, [['accent', s => s.paid], ['bad', s => s.refunded + s.refused]], n => number(n, 1), height)),
        card('From order to receipt', legend(['accent', 'mean'], ['none', 'p99 at most']), needsToken ||
          chart(net.seconds, [['accent', s => s.mean], ['none', s => s.p99]], duration, height)))),
    h(net.demo ? 'div.split' : 'div',
      card('Latest payments', h('a', {href: path('payments')}, 'More'), needsToken || paymentTable(net.recent.slice(0, 6))),
      net.demo && demo()),
  ]
}

function figures(net, wallets) {
  const last = net.seconds.slice(-10), perSecond = sum(last, s => s.paid) / (last.length || 1)
  const timed = last.filter(s => s.mean), mean = sum(timed, s => s.mean * s.paid) / sum(timed, s => s.paid)
  // The counts begin when somebody begins to look, and the lists a little before that.
  const listed = state => sum(net.failed, p => p.state === state && Date.now() - new Date(p.updated) < 180_000)
  const [refunded, refused] = ['refunded', 'refused'].map(state => Math.max(sum(net.seconds, s => s[state]), listed(state)))
  const watched = net.seconds.length < 179 ? `; in full only for the last ${net.seconds.length} s` : ''
  const audited = net.ledgers.filter(l => l.books), broken = audited.filter(l => !l.books.conserved)
  const answering = net.ledgers.filter(l => l.replicas.some(r => r.term))
  return [
    figure('Paid a second', wallets ? number(perSecond, perSecond < 100 ? 1 : 0) : '–', wallets ? `${number(perSecond * 3600)} an hour, from ${count(wallets, 'wallet')}` : 'needs a wallet’s token'),
    figure('Mean time to a receipt', mean ? duration(mean) : '–', mean ? `p99 at most ${duration(Math.max(...timed.map(s => s.p99)))}` : 'nothing paid just now'),
    figure('Failed, last 3 minutes', wallets ? number(refunded + refused) : '–', wallets ? `${number(refunded)} refunded, ${number(refused)} refused${watched}` : 'needs a wallet’s token'),
    figure('Escrows held', answering.length ? number(sum(answering, l => Math.max(...l.replicas.map(r => r.escrows)))) : '–', answering.length ? `on ${count(answering.length, 'ledger')}` : 'needs a replica’s token'),
    broken.length ? figure('Money', 'Not conserved', 'on ' + broken.map(l => l.id).join(', '), 'bad')
      : audited.length ? figure('Money', 'Conserved', `on ${audited.length} of ${count(net.ledgers.length, 'ledger')}`, 'good')
        : figure('Money', '–', 'needs a replica’s token'),
  ]
}
