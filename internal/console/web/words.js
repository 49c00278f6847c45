// @ts-check

import {h} from './dom.js'

const meanings = {
  Ledger: 'One firm’s book of accounts, in one currency. Several replicas each keep a copy, and one of them leads.',
  Wallet: 'A provider’s node, which sends and receives its customers’ payments.',
  Connector: 'A firm that is paid on one ledger and pays on the next. Nobody has to trust it.',
  'Escrow, hop': 'Money that is locked on one ledger for a payment. It is then executed, which pays it, or refunded.',
  'Notary, committee': 'Independent firms that together decide whether the receiver signed in time. A quorum is enough of them to decide.',
  Atomic: 'A committee’s one verdict executes or refunds every hop.',
  Universal: 'No notaries take part. Each hop is claimed with the receiver’s signature, or is refunded at its expiry.',
  'Refused, refunded': 'The sender was not charged. Nothing was locked for a refused payment.',
  Key: 'The sender’s name for an order. Repeating an order under its key never pays twice.',
}

/** @type {() => Element} */
export const words = () => h('section.card', h('header', h('h2', 'What the words mean')),
  h('dl', Object.entries(meanings).map(([word, meaning]) => [h('dt', word), h('dd', meaning)])))
