// @ts-check
// How the pages of a provider and a connector read, act and download.

import {h, empty} from './dom.js'
import {store, api, request} from './store.js'
import {sentence} from './format.js'

/** @typedef {{value?: any, error?: string, asked: number}} Reading */
/** @type {Map<string, Reading>} */
const readings = new Map()
/** @type {Map<string, {text: string, tone: string}>} */
const outcomes = new Map()
/** @type {Set<string>} */
const working = new Set()

addEventListener('hashchange', () => { readings.clear(); outcomes.clear() })

/** @type {(path: string, query: Record<string, string>) => string} */
export const url = (path, query) => `${path}?${new URLSearchParams(query)}`

export const today = () => new Date().toISOString().slice(0, 10)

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
  const {text, tone} = working.has(name) ? {text: 'Working…', tone: 'muted'} : outcomes.get(name) ?? {text: '', tone: ''}
  return h(`p.${tone}`, {role: 'status'}, text)
}

/**
 * submitting returns a form's handler. The deed is given its fields, and those of the button that was pressed.
 * @type {(name: string, deed: (fields: Record<string, string>) => Promise<string>) => (event: SubmitEvent) => void}
 */
export const submitting = (name, deed) => event => {
  event.preventDefault()
  const form = new FormData(/** @type {HTMLFormElement} */ (event.target), event.submitter)
  act(name, () => deed(Object.fromEntries([...form].map(([field, value]) => [field, String(value).trim()]))))
}

/** @type {(path: string, name: string) => Promise<string>} */
export async function download(path, name) {
  const href = URL.createObjectURL(await (await request(path, undefined, 3_600_000)).blob())
  h('a', {href, download: name}).click()
  setTimeout(() => URL.revokeObjectURL(href), 60_000)
  return `Saved ${name}.`
}
