// What the pages know, and how they ask for more.

const given = location.hash.match(/^#token=(\w+)$/)
if (given) {
  localStorage.token = given[1]
  history.replaceState(null, '', '/')
}

/** @type {{net: any, ledgers: Map<string, any>, trouble: string | null, redraw: () => void}} */
export const store = {net: null, ledgers: new Map(), trouble: null, redraw() {}}

export async function request(path, body, patience = 20_000) {
  const response = await fetch('/api/' + path, {
    method: body ? 'POST' : 'GET', body: JSON.stringify(body),
    headers: {Authorization: 'Bearer ' + localStorage.token}, signal: AbortSignal.timeout(patience),
  }).catch(() => { throw new Error('the console did not answer') })
  if (!response.ok) throw await response.json()
  return response
}

export const api = async (path, body) => (await request(path, body)).json()

export async function refresh() {
  try {
    const lists = {ledgers: [], connectors: [], notaries: [], committees: [], seconds: [], flows: [], recent: [], failed: []}
    store.net = {...lists, ...await api('state?detail=' + (location.hash.match(/^#\/connector\/(.*)/)?.[1] ?? ''))}
    store.ledgers = new Map(store.net.ledgers.map(l => [l.id, l]))
    store.trouble = null
  } catch (error) {
    store.trouble = error.code === 'unauthenticated' ? 'Open the link that relay printed: it carries this console’s token.'
      : 'The console does not answer. What is shown may be out of date.'
  }
  store.redraw()
}

// known has the map's corridors. It outlasts the payments and prices that one was learned from.
export const known = new Map()

export const isUp = node => ['up', 'leader'].includes(store.net.nodes[node])
export const isDown = node => store.net.nodes[node] === 'down'
// machines has the state of each process. A member with a standby is up while either of its two is.
export const machines = () => ({...store.net.nodes, ...store.net.twins})
export const ledgerOf = address => store.ledgers.get(address.split(':')[0])
// A UUIDv7, as the Go client makes.
export function newKey() {
  const ms = Date.now().toString(16).padStart(12, '0')
  const bits = [...crypto.getRandomValues(new Uint8Array(18))].map(n => (n % 16).toString(16)).join('')
  return `${ms.slice(0, 8)}-${ms.slice(8)}-7${bits.slice(0, 3)}-8${bits.slice(3, 6)}-${bits.slice(6)}`
}
// can reports whether the console's token for a wallet has a scope. The wallet enforces that: this only hides what it would refuse.
export const can = (address, scope) => Boolean(ledgerOf(address)?.may_pay) && (ledgerOf(address).scopes?.includes(scope) ?? true)
