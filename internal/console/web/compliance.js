// @ts-check
// A provider's lists of counterparties, and the travel rule.

import {h, card} from './dom.js'
import {api, can} from './store.js'
import {list} from './format.js'
import {read, url, act, busy, outcome, submitting, download, periodFields} from './remote.js'

/** @typedef {{allow?: string[], refuse?: string[]}} List */

/** @type {(l: List) => string} */
export const allowed = ({allow, refuse}) => allow ? allow.length ? `only ${list(allow)}` : 'none' : refuse?.length ? `all but ${list(refuse)}` : 'all'

/** @type {(at: string) => unknown} */
export function compliance(at) {
  const name = 'travel rule ' + at, disabled = busy(name)
  const save = submitting(name, ({first, last}) => download(url('transmittals', {at, first, last}), `${at}-travel-rule.csv`))
  /** @type {(rule: {required: boolean}) => unknown} */
  const rule = ({required}) => h('p', `An account with no verified data ${required ? 'cannot' : 'can'} pay. `, can(at, 'comply') && h('button', {
    disabled, onclick: () => (required || confirm('Refuse every payment from an account that has no verified data?')) &&
      act(name, () => api(url('travel-rule', {at}), {required: !required}).then(() => 'Saved.')),
  }, required ? 'Stop requiring it' : 'Require it'))
  return h('div.halves',
    card('Counterparties', 'No quote or retry goes round these', read(url('counterparties', {at}), lists => [
      listForm(at, 'connectors', 'Connectors', lists.connectors), listForm(at, 'transit', 'Ledgers in transit', lists.transit)])),
    card('Travel rule', '', read(url('travel-rule', {at}), rule),
      can(at, 'audit') && h('form.inline', {onsubmit: save}, periodFields(), h('button', {disabled}, 'Export for a regulator')), outcome(name)))
}

/** @type {(at: string, which: string, title: string, present: List) => unknown} */
function listForm(at, which, title, present) {
  const name = `${which} ${at}`
  const onsubmit = submitting(name, async ({how, names}) => {
    await api(url(which, {at}), {[how]: names.split(/[\s,;]+/).filter(Boolean)})
    return 'Saved.'
  })
  return [
    h('p', `${title}: ${allowed(present)}.`),
    can(at, 'comply') && h('form.inline', {onsubmit},
      h('select', {name: 'how', 'aria-label': `Kind of list of ${title.toLowerCase()}`}, h('option', {value: 'refuse'}, 'All but'), h('option', {value: 'allow', selected: Boolean(present.allow)}, 'Only')),
      h('input', {name: 'names', value: (present.allow ?? present.refuse ?? []).join(', '), placeholder: 'The whole list', 'aria-label': title}), h('button', {disabled: busy(name)}, `Set the ${title.toLowerCase()}`)),
    outcome(name),
  ]
}

/** @type {(at: string) => unknown} */
export function originator(at) {
  const name = 'originator ' + at
  const onsubmit = submitting(name, async ({text}, form) => {
    await api(url('originator', {at}), {text})
    form.reset()
    return 'It goes with each payment from now on.'
  })
  return (can(at, 'audit') || can(at, 'comply')) && card('Verified data', 'It replaces what the customer says of itself',
    read(url('originator', {at}), ({parties}) => h('p', h('code', JSON.stringify(parties)))),
    can(at, 'comply') && h('form.inline', {onsubmit},
      h('input', {name: 'text', placeholder: '{"originator": {"name": "…"}}', 'aria-label': 'Verified data', required: true}), h('button', {disabled: busy(name)}, 'Save the data')),
    outcome(name))
}
