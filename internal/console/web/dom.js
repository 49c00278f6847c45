// Pages are built from nodes and never from markup, so nobody's text can become an element.

const svgTags = new Set(['svg', 'g', 'rect', 'circle', 'line', 'path', 'text', 'title'])
const events = ['onclick', 'oninput', 'onsubmit']

// h('td.number', {title}, ...children) makes an element. The attributes may be left out.
export function h(name, ...children) {
  const [tag, ...classes] = name.split('.')
  const element = svgTags.has(tag) ? document.createElementNS('http://www.w3.org/2000/svg', tag) : document.createElement(tag)
  const attributes = children[0]?.constructor === Object ? children.shift() : {}
  for (const [key, value] of Object.entries(attributes)) {
    if (events.includes(key)) element[key] = value
    else if (present(value)) element.setAttribute(key, value)
  }
  element.classList.add(...classes.filter(Boolean))
  element.append(...children.flat(Infinity).filter(present))
  return element
}

const present = value => value !== undefined && value !== null && value !== false

// A form's id property is its field of that name, if it has one.
const idOf = node => node.getAttribute?.('id')

// patch makes old look like fresh. Focus, selection and typed text outlast each redraw, unless the page is of something else.
export function patch(old, fresh) {
  if (old.nodeName !== fresh.nodeName || idOf(old) !== idOf(fresh) || old.dataset?.of !== fresh.dataset?.of) return old.replaceWith(fresh)
  if (old.nodeType === Node.TEXT_NODE) return old.data === fresh.data || (old.data = fresh.data)
  for (const name of old.getAttributeNames()) if (!fresh.hasAttribute(name)) old.removeAttribute(name)
  for (const {name, value} of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value)
  for (const event of events) old[event] = fresh[event]
  const children = [...fresh.childNodes]
  while (old.childNodes.length > children.length) old.lastChild.remove()
  children.forEach((child, i) => old.childNodes[i] ? patch(old.childNodes[i], child) : old.append(child))
}

export const card = (title, aside, ...body) =>
  h('section.card', h('header', h('h2', title), h('div.aside', aside)), body)

// In a table, a heading that starts with # is that of a column of numbers.
export function table(headings, rows) {
  const cell = (tag, content, i) => h(tag + (headings[i][0] === '#' ? '.number' : ''), {'data-heading': headings[i].replace('#', '')}, content)
  return h('div.scroll', h('table',
    h('thead', h('tr', headings.map((text, i) => cell('th', text.replace('#', ''), i)))),
    h('tbody', rows.map(row => h('tr', row.map((content, i) => cell('td', content, i)))))))
}

const tones = {
  good: ['up', 'leader', 'paid', 'executed'],
  warn: ['unready', 'pending', 'prepared', 'refunded'],
  bad: ['down', 'refused'],
}

export const tone = state => Object.keys(tones).find(name => tones[name].includes(state)) ?? 'none'
export const badge = (state, text = state) => h(`span.badge.${tone(state)}`, text)
export const empty = text => h('p.empty', text)
export const path = (...parts) => '#/' + parts.map(encodeURIComponent).join('/')
export const muted = text => h('span.muted', text)
export const ledgerLink = id => h('a', {href: path('ledgers', id)}, id)
