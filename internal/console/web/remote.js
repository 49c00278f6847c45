// @ts-check
// How the pages of a provider and a connector read, act and download.

import {h, empty} from './dom.js'
import {store, api, request} from './store.js'
import {sentence} from './format.js'

/** @typedef {{value?: any, error?: string, asked: number}} Reading */
/** @type {Map<string, Reading>} */
const readings = new Map()
/** @type {Map<string, {text: string, tone: string, seen?: boolean}>} */
const outcomes = new Map()
/** @type {Set<string>} */
const working = new Set()

// An outcome that came while another page was shown waits to be seen.
addEventListener('hashchange', () => {
  readings.clear()
  for (const [name, {seen}] of outcomes) if (seen) outcomes.delete(name)
})

/** @type {(path: string, query: Record<string, string>) => string} */
export const url = (path, query) => `${path}?${new URLSearchParams(query)}`

export const today = () => new Date().toISOString().slice(0, 10)

/** @type {(days?: Record<string, string>) => Element[]} */
export const periodFields = ({first, last} = {}) => [
  h('label', 'First day ', h('input', {name: 'first', type: 'date', value: first, max: today()})), h('label', 'Last day ', h('input', {name: 'last', type: 'date', value: last}))]

/**
 * read draws the latest answer, and asks again once that is older than some milliseconds.
 * @type {(path: string, draw: (value: any) => unknown, fresh?: number) => unknown}
 */
export function read(path, draw, fresh = 2000) {
  const reading = readings.get(path) ?? {asked: -Infinity}
  readings.set(path, reading)
  if (Date.now() - reading.asked >= fresh) {
    reading.asked = Infinity
    api(path).then(value => ({value, error: undefined}), error => ({error: sentence(error.message)}))
      .then(answer => { Object.assign(reading, answer, {asked: Date.now()}); store.redraw() })
  }
  return reading.error ? empty(reading.error) : reading.value ? draw(reading.value) : empty('Asking…')
}

/**
 * act does one thing of a name at a time, and keeps what it says for outcome to show.
 * The name includes the account or ledger concerned, and its buttons are disabled while it is busy.
 * @type {(name: string, deed: () => Promise<string>) => Promise<void>}
 */
export async function act(name, deed) {
  if (working.has(name)) return
  working.add(name)
  store.redraw()
  outcomes.set(name, await deed().then(text => ({text, tone: 'muted'}), error => ({text: sentence(error.message), tone: 'bad'})))
  working.delete(name)
  for (const reading of readings.values()) if (reading.asked < Infinity) reading.asked = 0
  store.redraw()
}

/** @type {(name: string) => Element} */
export function outcome(name) {
  const shown = busy(name) ? {text: 'Working…', tone: 'muted'} : outcomes.get(name) ?? {text: '', tone: ''}
  shown.seen = true
  return h(`p.${shown.tone}`, {role: 'status'}, shown.text)
}

/** @type {(name: string) => boolean} */
export const busy = name => working.has(name)

/**
 * submitting returns a form's handler. The deed is given its fields with those of the button that was pressed, and the form.
 * @type {(name: string, deed: (fields: Record<string, string>, form: HTMLFormElement) => Promise<string>) => (event: SubmitEvent) => void}
 */
export const submitting = (name, deed) => event => {
  event.preventDefault()
  const form = /** @type {HTMLFormElement} */ (event.target), fields = new FormData(form, event.submitter)
  act(name, () => deed(Object.fromEntries([...fields].map(([field, value]) => [field, String(value).trim()])), form))
}

/** @type {(path: string, name: string) => Promise<string>} */
export async function download(path, name) {
  const href = URL.createObjectURL(await (await request(path, undefined, 3_600_000)).blob())
  h('a', {href, download: name}).click()
  setTimeout(() => URL.revokeObjectURL(href), 60_000)
  return `Saved ${name}.`
}
