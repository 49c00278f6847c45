// A stand-in for a browser, with just enough of one to draw the console's pages and use their forms.

class Element {
  attributes = {}
  children = []
  classList = {add() {}}
  constructor(tag) { this.tag = tag }
  setAttribute(name, value) { this.attributes[name] = String(value) }
  append(...children) { this.children.push(...children) }
  reset() {}
}

const storage = new Map()

// answers has what the console says to each call, or a function that gives or throws that.
export const answers = {}
export const calls = []

Object.assign(globalThis, {
  document: {hidden: true, createElement: tag => new Element(tag), createElementNS: (_, tag) => new Element(tag), querySelector() {}},
  location: {hash: ''},
  localStorage: {},
  sessionStorage: {getItem: key => storage.get(key) ?? null, setItem: (key, value) => storage.set(key, value), removeItem: key => storage.delete(key)},
  addEventListener() {},
  FormData: function (form) { return Object.entries({...fields(form), ...form.typed}) },
  async fetch(url, {body}) {
    const path = url.match(/^\/api\/([^?]*)/)[1], sent = body && JSON.parse(body)
    calls.push({path, url, sent})
    const answer = typeof answers[path] === 'function' ? answers[path](sent) : answers[path] ?? {code: 'not_found', message: 'there is none'}
    return {ok: !answer.code, json: async () => answer}
  },
})

export const {store} = await import('./store.js')
const ledgers = ['A', 'B'].map(id => ({id, asset: 'JPY', scale: 0, may_pay: true, wallet: id + '/wallet'}))
store.net = {ledgers, connectors: [], committees: [], nodes: {}}
store.ledgers = new Map(ledgers.map(l => [l.id, l]))

const parts = node => Array.isArray(node) ? node.flatMap(parts) : node instanceof Element ? [node, ...parts(node.children)] : node || node === 0 ? [node] : []
export const all = (node, tag) => parts(node).filter(part => part.tag === tag)
export const text = node => parts(node).filter(part => !part.tag).join(' ')

// fields has what a form shows before anybody types.
export function fields(form) {
  const chosen = options => options.find(option => 'selected' in option.attributes) ?? options[0]
  return Object.fromEntries([
    ...all(form, 'input').map(({attributes}) => [attributes.name, attributes.value ?? '']),
    ...all(form, 'select').map(select => [select.attributes.name, chosen(all(select, 'option')).attributes.value])])
}

// Every answer is at hand, so one turn of the event loop brings them all.
export const answered = () => new Promise(setImmediate)

// draw returns a page once it has what it asks for, and what it asks for next.
export async function draw(page) {
  for (let i = 0; i < 3; i++) {
    page()
    await answered()
  }
  return page()
}

export async function submit(form, typed = {}) {
  form.onsubmit({preventDefault() {}, target: Object.assign(form, {typed})})
  await answered()
}

export async function press(page, label) {
  all(page, 'button').find(button => text(button) === label).onclick()
  await answered()
}
