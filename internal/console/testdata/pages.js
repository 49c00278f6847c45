// The cases of pages_test.go, which names one as the argument.

import assert from 'node:assert/strict'
import {answers, calls, store, all, text, fields, draw, submit, press} from './stage.js'

const time = '2027-01-05T10:00:00Z'
const rent = {key: 'rent', sender: 'A:1', receiver: 'B:2', amount: 100, cost: 101, mode: 'atomic', deadline: time, updated: time}
const hops = (...states) => states.map((state, i) => ({
  ledger: 'AB'[i], payee: ['C', 'B:2'][i], amount: 101 - i, state, prepared_at: state && state !== 'absent' ? time : undefined}))

async function paymentPage(p) {
  const {payment} = await import('./payment.js')
  answers.payment = {...rent, ...p}
  const key = String(calls.length)
  return text(await draw(() => payment('A:1', key)))
}

async function quoted() {
  const {send} = await import('./send.js')
  Object.assign(answers, {quote: {...rent, hops: hops('').slice(0, 1)}, account: {standing: 'active', available: 1000}, alike: []})
  const [form] = all(send(), 'form')
  for (const [name, value] of Object.entries({sender: 'A:1', receiver: 'B:2', amount: '100', memo: 'rent'})) form.oninput({target: {name, value}})
  await submit(form)
  return send
}

const cases = {
  async awaited() {
    const held = await paymentPage({state: 'pending', hops: hops('prepared', 'prepared')})
    assert.match(held, /notaries/)
    const settling = await paymentPage({state: 'pending', hops: hops('prepared', 'executed')})
    assert.doesNotMatch(settling, /to sign|comes back/)
    assert.match(settling, /B:2 has signed/)
    assert.match(await paymentPage({state: 'pending', hops: hops('prepared', 'absent')}), /waiting for C to pass it on/)
  },

  async untraced() {
    assert.doesNotMatch(await paymentPage({state: 'paid', hops: hops(undefined, undefined)}), /never locked/)
    assert.match(await paymentPage({state: 'refunded', failure: {message: 'no'}, hops: hops('refunded', 'absent')}), /never locked/)
  },

  async blind() {
    for (const nodes of [{}, {'A/wallet': 'unknown'}]) {
      store.net.nodes = nodes
      assert.doesNotMatch(await paymentPage({state: 'pending'}), /No node is seen to be down/)
    }
    store.net.nodes = {'A/wallet': 'up'}
    assert.match(await paymentPage({state: 'pending'}), /No node is seen to be down/)
  },

  async filter() {
    const {history} = await import('./history.js')
    answers.history = {events: []}
    const typed = {first: '2027-01-01', last: '2027-01-02', least: '1,000', most: '2,000', party: 'B'}
    await submit(all(history('A:1'), 'form')[0], typed)
    const page = await draw(() => history('A:1'))
    assert.match(calls.at(-1).url, /least=1000/)
    assert.deepEqual(fields(page), typed)
    assert.deepEqual(Object.values(fields(history('A:2'))).filter(Boolean), [])
  },

  async older() {
    const {history} = await import('./history.js')
    for (const [i, [length, before, more]] of [[25, 0, false], [26, 0, true], [3, 7, true]].entries()) {
      answers.history = {events: Array.from({length}, () => ({payment: {...rent, state: 'paid'}})), before}
      assert.equal(/older/.test(text(await draw(() => history('A:' + i)))), more, `${length} payments, before ${before}`)
    }
  },

  async lists() {
    const {compliance} = await import('./compliance.js')
    answers.counterparties = {connectors: {allow: ['C', 'D']}, transit: {refuse: ['B']}}
    const forms = all(await draw(() => compliance('A')), 'form')
    for (const [i, list] of Object.values(answers.counterparties).entries()) {
      await submit(forms[i])
      assert.deepEqual(calls.at(-1).sent, list)
    }
  },

  async memo() {
    const send = await quoted()
    answers.pay = {}
    await press(send(), 'Pay B:2')
    assert.equal(calls.find(call => call.path === 'pay').sent.memo, 'rent')
    assert.equal(fields(send()).memo, '')
  },

  async again() {
    const send = await quoted()
    answers.pay = () => { throw new Error('lost') }
    await press(send(), 'Pay B:2')
    Object.assign(answers, {pay: {code: 'alike', message: 'another payment like this one has been ordered meanwhile'}, alike: [{...rent, state: 'paid'}]})
    await press(send(), 'Send it again')
    assert.match(text(await draw(send)), /I mean to make both/)
  },
}

await cases[process.argv[2]]()
process.exit(0) // The pages have timers.
