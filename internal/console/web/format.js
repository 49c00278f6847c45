import {ledgerOf} from './store.js'

const decimals = [0, 1].map(digits => new Intl.NumberFormat('en', {maximumFractionDigits: digits}))
const significant = new Intl.NumberFormat('en', {maximumSignificantDigits: 5})

export const number = (n, digits = 0) => decimals[digits].format(n)
export const count = (n, one, many = one + 's') => `${number(n)} ${n === 1 ? one : many}`
export const clock = time => new Date(time).toLocaleTimeString('en-GB')
export const list = names => new Intl.ListFormat('en-GB').format(names)
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0)

export function duration(ms) {
  if (ms < 1000) return number(ms, ms < 10 ? 1 : 0) + ' ms'
  return ms < 120_000 ? number(ms / 1000, 1) + ' s' : number(ms / 60_000) + ' min'
}

// money writes an amount of a ledger's smallest unit, with no arithmetic on fractions.
export function money(where, amount) {
  const {asset, scale} = ledgerOf(where) ?? {asset: '', scale: 0}
  const digits = String(Math.abs(amount)).padStart(scale + 1, '0'), point = digits.length - scale
  return `${amount < 0 ? '−' : ''}${number(BigInt(digits.slice(0, point)))}${scale ? '.' : ''}${digits.slice(point)} ${asset}`
}

// parseMoney never rounds, and takes a comma only between thousands.
export function parseMoney(where, text) {
  const {scale} = ledgerOf(where)
  const [, whole, fraction = ''] = text.trim().match(/^(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$/) ?? []
  const amount = Number(whole?.replaceAll(',', '') + fraction.padEnd(scale, '0'))
  if (fraction.length > scale || !Number.isSafeInteger(amount) || amount <= 0) {
    throw new Error(`write the amount like ${money(where, 125000).split(' ')[0]}`)
  }
  return amount
}

// rate is what a connector asks for one whole unit on the far ledger.
export function rate(pair) {
  const from = ledgerOf(pair.from), to = ledgerOf(pair.to)
  const price = pair.num / pair.den * 10 ** (to.scale - from.scale)
  return `${significant.format(price)} ${from.asset} per ${to.asset}`
}

export const sentence = text => text.replace(/^./, first => first.toUpperCase()).replace(/\.?$/, '.')
