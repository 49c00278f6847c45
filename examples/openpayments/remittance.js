// A remittance with the official Open Payments client. Source ../env.sh first.
import assert from 'node:assert/strict'
import { createHash, generateKeyPairSync, randomUUID } from 'node:crypto'
import { setTimeout as sleep } from 'node:timers/promises'
import { createAuthenticatedClient } from '@interledger/open-payments'

const { SENDER, SENDER_WALLET, SENDER_TOKEN, RECEIVER, RECEIVER_WALLET, RECEIVER_TOKEN } = process.env

// Once, an application publishes its key at a wallet address. Any account will do: this one borrows the receiver's.
const { publicKey, privateKey } = generateKeyPairSync('ed25519')
const published = await fetch(`${RECEIVER_WALLET}/v1/accounts/${RECEIVER}/keys/example`, {
  method: 'PUT',
  headers: { Authorization: `Bearer ${RECEIVER_TOKEN}` },
  body: JSON.stringify(publicKey.export({ format: 'jwk' }))
})
const walletAddressUrl = await published.json()
const client = await createAuthenticatedClient({ walletAddressUrl, keyId: 'example', privateKey, validateResponses: true, logLevel: 'silent' })
assert.equal((await client.walletAddress.getKeys({ url: walletAddressUrl })).keys[0].kid, 'example')

const sender = await client.walletAddress.get({ url: `${SENDER_WALLET}/op/accounts/${SENDER.split(':')[1]}` })
const receiver = await client.walletAddress.get({ url: walletAddressUrl })
const money = ({ assetCode, assetScale }, value) => ({ assetCode, assetScale, value: String(value) })
const at = (url, token) => ({ url, accessToken: token.value })

// Asking for money, and for prices, needs nobody's consent.
const grant = async (wallet, access) => (await client.grant.request({ url: wallet.authServer }, { access_token: { access: [access] } })).access_token
const receiving = await grant(receiver, { type: 'incoming-payment', actions: ['create', 'read', 'list', 'complete'] })
const quoting = await grant(sender, { type: 'quote', actions: ['create', 'read'] })

async function bill(value) {
  const incoming = await client.incomingPayment.create(at(receiver.resourceServer, receiving), {
    walletAddress: receiver.id, incomingAmount: money(receiver, value), metadata: { description: 'School fees' }
  })
  const quote = await client.quote.create(at(sender.resourceServer, quoting), { walletAddress: sender.id, receiver: incoming.id, method: 'ilp' })
  return { incoming, quote }
}
const { incoming, quote } = await bill(3000)
assert.deepEqual(await client.quote.get(at(quote.id, quoting)), quote)

// Spending needs the sender's consent, here for twice the quote in each month.
const nonce = randomUUID()
const limits = { debitAmount: money(sender, 2 * quote.debitAmount.value), interval: `R/${new Date(Date.now() - 60_000).toISOString()}/P1M` }
const pending = await client.grant.request({ url: sender.authServer }, {
  access_token: { access: [{ type: 'outgoing-payment', actions: ['create', 'read', 'list'], identifier: sender.id, limits }] },
  interact: { start: ['redirect'], finish: { method: 'redirect', uri: 'https://app.example/done', nonce } }
})

// A real application sends the sender's browser to this page, and gets it back at its own.
const consent = await fetch(pending.interact.redirect, {
  method: 'POST', body: new URLSearchParams({ token: SENDER_TOKEN, answer: 'allow' }), redirect: 'manual'
})
const { interact_ref, hash } = Object.fromEntries(new URL(consent.headers.get('Location')).searchParams)
assert.equal(hash, createHash('sha256').update([nonce, pending.interact.finish, interact_ref, sender.authServer].join('\n')).digest('base64'))
let spending = (await client.grant.continue(at(pending.continue.uri, pending.continue.access_token), { interact_ref })).access_token

async function pay(quote) {
  let payment = await client.outgoingPayment.create(at(sender.resourceServer, spending), { walletAddress: sender.id, quoteId: quote.id })
  while (payment.metadata.relay.state === 'pending') {
    await sleep(100)
    payment = await client.outgoingPayment.get(at(payment.id, spending))
  }
  return payment
}
const paid = await pay(quote)
assert.deepEqual([paid.failed, paid.sentAmount], [false, quote.debitAmount])
while (!(await client.incomingPayment.get(at(incoming.id, receiving))).completed) await sleep(100)
assert.equal((await client.incomingPayment.getPublic({ url: incoming.id })).receivedAmount.value, '3000')
const { details } = await (await fetch(paid.metadata.relay.receipt)).json()
assert.equal(details.amount, 3000)

// The same payment, as the wallet's own API shows it.
const key = encodeURIComponent(`open-payments/${paid.id.split('/').pop()}`)
const native = await fetch(`${SENDER_WALLET}/v1/accounts/${SENDER}/payments/${key}`, { headers: { Authorization: `Bearer ${SENDER_TOKEN}` } })
const { hops } = await native.json()
assert.equal(hops.length, 3)
console.log(`Paid 3000 ${receiver.assetCode} by way of ${hops.map((hop) => hop.ledger).join(', ')}. Receipt: ${paid.metadata.relay.receipt}`)

// A payment to a bill that has been closed fails, and sends nothing.
const late = await bill(1000)
await client.incomingPayment.complete(at(late.incoming.id, receiving))
const failed = await pay(late.quote)
assert.deepEqual([failed.failed, failed.sentAmount.value], [true, '0'])
console.log(`Failed, with nothing sent: ${failed.metadata.relay.failure.message}`)

// One quote is one payment, and the limit holds.
assert.equal((await pay(quote)).id, paid.id)
await assert.rejects(pay((await bill(3500)).quote), { status: 403, code: 'insufficient_grant' })
assert.deepEqual((await client.outgoingPayment.getGrantSpentAmounts(at(sender.resourceServer, spending))).spentDebitAmount, quote.debitAmount)

// The sender can fix what it pays instead, to a bill that takes any amount.
const gift = await client.incomingPayment.create(at(receiver.resourceServer, receiving), { walletAddress: receiver.id })
const debitAmount = money(sender, 100_000)
const fixed = await client.quote.create(at(sender.resourceServer, quoting), { walletAddress: sender.id, receiver: gift.id, method: 'ilp', debitAmount })
const given = await pay(fixed)
assert.deepEqual([fixed.debitAmount, given.sentAmount, given.receiveAmount], [debitAmount, debitAmount, fixed.receiveAmount])
assert.equal(String((await (await fetch(given.metadata.relay.receipt)).json()).details.amount), fixed.receiveAmount.value)
console.log(`Sent exactly 1000 ${sender.assetCode}, which delivered ${fixed.receiveAmount.value} ${receiver.assetCode}.`)

// Tokens rotate, and are revoked.
const list = (token) => client.outgoingPayment.list({ ...at(sender.resourceServer, token), walletAddress: sender.id }, { first: 2 })
const old = spending
spending = (await client.token.rotate(at(old.manage, old))).access_token
await assert.rejects(list(old), { status: 401 })
assert.deepEqual((await list(spending)).result.map((payment) => payment.id), [given.id, failed.id])
assert.ok((await client.incomingPayment.list({ ...at(receiver.resourceServer, receiving), walletAddress: receiver.id })).result.length >= 3)
await client.token.revoke(at(spending.manage, spending))
await assert.rejects(list(spending), { status: 401 })
console.log('The limit held, and the token was rotated and revoked.')
