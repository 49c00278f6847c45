import {ledgerOf} from './store.js'

const decimals = [0, 1].map(digits => new Intl.NumberFormat('en', {maximumFractionDigits: digits}))
const significant = new Intl.NumberFormat('en', {maximumSignificantDigits: 5})

export const number = (n, digits = 0) => decimals[digits].format(n)
export const count = (n, one, many = one + 's') => `${number(n)} ${n === 1 ? one : many}`
// Times are in UTC, as the days of exports and trades are.
export const clock = time => new Date(time).toISOString().slice(11, 19) + ' UTC'
// moment is also how the commands write and read one.
export const moment = time => new Date(time).toISOString().replace(/\.\d+/, '')
export const list = names => new Intl.ListFormat('en-GB').format(names)
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0)

export function duration(ms) {
  if (ms < 1000) return number(ms, ms < 10 ? 1 : 0) + ' ms'
  return ms < 120_000 ? number(ms / 1000, 1) + ' s' : number(ms / 60_000) + ' min'
}

// money writes an amount of a ledger's smallest unit, with no arithmetic on fractions.
export function money(where, amount) {
  const {asset, scale} = ledgerOf(where) ?? {asset: '', scale: 0}
  const digits = String(amount).replace('-', '').padStart(scale + 1, '0'), point = digits.length - scale
  return `${amount < 0 ? '−' : ''}${number(BigInt(digits.slice(0, point)))}${scale ? '.' : ''}${digits.slice(point)} ${asset}`
}

// parseMoney never rounds or guesses, and takes a comma or a space only between thousands.
export function parseMoney(where, typed) {
  const {asset, scale} = ledgerOf(where)
  const text = typed.split(/\s+/).filter(word => word && word.toUpperCase() !== asset.toUpperCase()).join(' ')
  const [, units, mark, three] = text.match(/^([1-9]\d{0,2})([.,])(\d{3})$/) ?? []
  if (mark === '.' && three.replace(/0+$/, '').length > scale) {
    throw new Error(`${text} is finer than the smallest unit, ${money(where, 1)}: round it, or leave the point out if it marks thousands`)
  }
  if (mark === '.' || mark && scale >= 3) {
    const small = `${units}.${three}`.replace(/\.?0*$/, '').replace(/\.\d{3}$/, '$&0')
    throw new Error(`${text} can be read in two ways: write ${units}${three} ${asset}, or ${small} ${asset}`)
  }
  const [, whole, digits = ''] = text.match(/^(\d+|[1-9]\d{0,2}(?:(?:,\d{3})+|(?: \d{3})+))(?:\.(\d+))?$/) ?? []
  const fraction = digits.replace(/0+$/, '')
  const amount = Number(whole?.replace(/[, ]/g, '') + fraction.padEnd(scale, '0'))
  const like = `write the amount like ${money(where, 125000).split(' ')[0]}`, other = text.match(/\p{Sc}|(?<![\p{L}\d])\p{L}{3,}(?![\p{L}\d])/u)?.[0]
  if (/^[-−(]/.test(text)) throw new Error('the amount cannot be negative')
  if (other && /\d/.test(text) && other.toUpperCase() !== asset.toUpperCase()) throw new Error(`the amount must be in ${asset}, and not in ${other}`)
  if (!whole) throw new Error(like)
  if (fraction.length > scale) throw new Error(`${text} is finer than the smallest unit, ${money(where, 1)}`)
  if (amount === 0) throw new Error(`the amount must be at least ${money(where, 1)}`)
  if (!Number.isSafeInteger(amount)) throw new Error(`the amount must be at most ${money(where, Number.MAX_SAFE_INTEGER)}`)
  return amount
}

// rate is what a connector asks for one whole unit on the far ledger.
export function rate(pair) {
  const from = ledgerOf(pair.from), to = ledgerOf(pair.to)
  const price = pair.num / pair.den * 10 ** (to.scale - from.scale)
  return `${significant.format(price)} ${from.asset} per ${to.asset}`
}

// sentence leaves an address or a node's name as it is, since those differ by case.
export const sentence = text => text.replace(/^.(?=[a-z]*[ ,.]|[a-z]*$)/, first => first.toUpperCase()).replace(/\.?$/, '.')
