// Drives the console of a real demo network in headless Chromium.
// $RELAY is the program. If $SHOTS names a folder, screenshots are left there.

import assert from 'node:assert/strict'
import {execFileSync, spawn} from 'node:child_process'
import {once} from 'node:events'
import {mkdtempSync, readFileSync, rmSync, writeFileSync} from 'node:fs'
import {tmpdir} from 'node:os'
import {join} from 'node:path'
import {after, afterEach, before, test} from 'node:test'
import {chromium} from 'playwright-core'

const {RELAY, SHOTS, CHROMIUM} = process.env
const scratch = mkdtempSync(join(tmpdir(), 'relay-console-')), net = join(scratch, 'net')
const children = [], complaints = []
let browser, page, link

// serve runs a command until it has printed a console's link.
function serve(...args) {
  const child = spawn(RELAY, args, {stdio: ['ignore', 'pipe', 'inherit']})
  children.push(child)
  return new Promise((resolve, reject) => {
    let output = ''
    child.stdout.on('data', data => {
      const found = (output += data).match(/Console: (\S+)\n/)
      if (found) resolve(found[1])
    })
    child.on('exit', () => reject(new Error(output)))
  })
}

async function open(url) {
  const page = await browser.newPage({viewport: {width: 1440, height: 900}, timezoneId: 'Pacific/Kiritimati'})
  page.setDefaultTimeout(90_000) // For a machine that is far too busy.
  page.on('pageerror', error => complaints.push(error.stack))
  page.on('console', message => /Content Security|Trusted/.test(message.text()) && complaints.push(message.text()))
  page.on('request', r => new URL(r.url()).origin === new URL(url).origin || complaints.push('loaded ' + r.url()))
  await page.goto(url)
  return page
}

const see = (text, on = page) => on.getByText(text).first().waitFor()
const press = name => page.getByRole('button', {name, exact: true}).click()
const go = (name, on = page) => on.getByRole('link', {name, exact: true}).first().click()

async function shoot(name, on = page) {
  for (const colorScheme of SHOTS ? ['dark', 'light'] : []) {
    await on.emulateMedia({colorScheme})
    await on.screenshot({path: join(SHOTS, `${name}-${colorScheme}.png`), fullPage: true})
  }
}

async function quote(amount, mode, memo = '') {
  await go('Send a payment')
  await page.getByLabel('From').fill('kenya:1')
  await page.getByLabel('To', {exact: true}).fill('japan:2')
  await page.getByLabel('Amount').fill(amount)
  await page.getByLabel('That is what').selectOption('amount')
  await page.getByLabel('Mode').selectOption(mode)
  await page.getByLabel('Memo').fill(memo)
  await press('Get a quote')
}

before(async () => {
  link = await serve('demo', '--net', net)
  browser = await chromium.launch({
    executablePath: CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium'], {encoding: 'utf8'}).trim(),
    args: ['--disable-gpu', '--disable-quic'],
  })
  page = await open(link)
})

afterEach(() => assert.deepEqual(complaints.splice(0), []))

after(async () => {
  await browser?.close()
  await Promise.all(children.filter(child => child.kill('SIGINT')).map(child => once(child, 'exit')))
  rmSync(scratch, {recursive: true})
})

test('without its token the console shows nothing', async () => {
  const stranger = await open(new URL(link).origin)
  await see('Open the link that relay printed', stranger)
  assert.doesNotMatch(await stranger.textContent('body'), /kenya/)
  await stranger.close()
})

test('the pages show the network and the payments of the demo', async () => {
  for (const text of ['All 19 nodes up', 'on 3 of 3 ledgers', '1,500 JPY', '2,400 JPY', '9,000 JPY']) await see(text)
  assert.doesNotMatch(page.url(), /token/)
  assert.equal(await page.locator('.map .ledger').count(), 3)
  assert.equal(await page.locator('.map .corridor').count(), 2)
  for (const [tab, text] of [['ledgers', '141,000,000.00 KES'], ['connectors', '159,986,400 JPY'], ['committees', 'can lose 1 more'], ['payments', '9,000 JPY']]) {
    await go(tab)
    await see(text)
    await shoot(tab)
  }
  await go('connectors')
  await go('savanna')
  await see('kenya → europe')
  await shoot('connector')
})

test('a payment is quoted, paid once, drawn, and has a receipt that verifies', async () => {
  const memo = '<img src=x onerror=alert(1)><b>rent</b>'
  await quote('1,250', 'atomic', memo)
  await see('5.00 KES')
  await shoot('send')
  await page.getByRole('button', {name: 'Pay japan:2'}).evaluate(button => { button.click(); button.click() })
  await see(/Signed by .* of a committee of 4/)
  await page.locator('.hop .good').nth(2).waitFor()
  await see(memo)
  await shoot('paid')
  const [download] = await Promise.all([page.waitForEvent('download'), press('Download the receipt')])
  assert.match(execFileSync(RELAY, ['verify', await download.path(), '--net', net], {encoding: 'utf8'}), /Valid.*1,250 JPY/)
  assert.match(execFileSync(RELAY, ['balance', 'japan:2', '--net', net], {encoding: 'utf8'}), /114,850 JPY/)
  await go('payments')
  await see(memo)
  assert.equal(await page.locator('main img').count(), 0)
})

test('a universal payment shows its expiries, and a bad order says why', async () => {
  await quote('12,50', 'universal')
  await see('Write the amount like')
  await quote('300', 'universal')
  await press('Pay japan:2')
  await see('No notaries took part')
  assert.equal(await page.getByText('with expiry at').count(), 3)
  await shoot('universal')
  await quote('900', 'atomic')
  await page.route('**/api/pay', route => route.continue({postData: {...route.request().postDataJSON(), max_cost: 1}}), {times: 1}) // As if prices had risen.
  await press('Pay japan:2')
  await see('No money was ever locked')
  await shoot('refused')
})

const balance = account => JSON.parse(execFileSync(RELAY, ['balance', account, '--json', '--net', net], {encoding: 'utf8'})).available

test('an amount that reads two ways is refused with both readings', async () => {
  await quote('5.000', 'atomic')
  await see('write 5000 JPY, or 5 JPY')
  await quote('JPY 1 000', 'atomic')
  await see('for 1,000 JPY')
})

test('an order with no answer is shown, outlasts a reload, and is paid once', async () => {
  const before = balance('japan:2')
  await quote('70', 'atomic')
  let cut
  const held = new Promise(resolve => { cut = resolve })
  await page.route('**/api/pay', async route => { await held; await route.abort() })
  await press('Pay japan:2')
  await see('Sending 70 JPY from kenya:1 to japan:2')
  cut()
  await see('may still go through')
  await page.reload()
  await see('may still go through')
  assert.equal(await page.getByRole('button', {name: 'Get a quote'}).count(), 0)
  await shoot('doubt')

  await page.unroute('**/api/pay')
  await page.route('**/api/pay', async route => { await route.fetch(); await route.abort() }) // Only the answer is lost.
  await press('Send it again')
  await see('japan:2 has the money')
  await page.unroute('**/api/pay')
  assert.equal(await page.locator('main .bad').count(), 0)
  assert.equal(balance('japan:2'), before + 70)
})

test('a definite refusal says that nothing was paid, and failures are counted', async () => {
  await quote('71', 'atomic')
  await page.route('**/api/pay', route => route.fulfill({status: 422, json: {code: 'busy', message: 'too many orders'}}), {times: 1})
  await press('Pay japan:2')
  await see('Too many orders. Nothing was paid.')
  await go('overview')
  assert.notEqual(await page.locator('.figure', {hasText: 'Failed'}).locator('strong').textContent(), '0')
})

test('a sender fixes what it pays', async () => {
  const before = balance('kenya:1')
  await quote('500', 'atomic')
  await page.getByLabel('That is what').selectOption('send')
  await press('Get a quote')
  await see('that delivers at least')
  await press('Pay japan:2')
  await see('kenya:1 paid 500.00 KES')
  assert.equal(balance('kenya:1'), before - 50000)
})

const saved = async button => {
  const [download] = await Promise.all([page.waitForEvent('download'), press(button)])
  return readFileSync(await download.path(), 'utf8')
}

test('a provider opens an account, takes a deposit once, freezes it and closes the day', async () => {
  await go('accounts')
  await go('kenya')
  await page.getByLabel('Names').fill('amina, baraka')
  await press('Open')
  await see('Opened 2 accounts')
  execFileSync(RELAY, ['issue', 'kenya:provider-float', '900', '--net', net])
  await go('kenya:amina')
  await page.route('**/api/deposit*', async route => { await route.fetch(); await route.abort() }, {times: 1})
  await page.getByLabel('Amount').fill('250')
  await page.getByLabel('Reference').fill('till 4')
  await press('Deposit')
  await page.locator('p.bad').waitFor()
  await press('Send it again')
  await see('Deposited 250.00 KES')
  assert.equal(balance('kenya:amina'), 25000)
  await page.getByLabel('Reason').fill('court order')
  await press('Freeze')
  await page.getByRole('button', {name: 'Unfreeze'}).waitFor()
  await see('till 4')
  await shoot('account')
  await page.goBack()
  await see('court order')
  assert.match(await saved('Export'), /kenya:amina.*250\.00/)
  await shoot('accounts')
})

test('a connector sees its profit, and saves its trades', async () => {
  await go('connectors')
  await go('savanna')
  await page.getByLabel('Since').fill('2020-01-01')
  await press('Show the profit')
  await see('needs a rate')
  assert.match(await saved('Download the trades'), /,trade,.*kenya.*europe/)
})

test('on a phone no page is wider than the screen, and a payment shows each hop’s outcome', async () => {
  await page.setViewportSize({width: 390, height: 800})
  const fits = async (name, text) => {
    await page.locator('main').getByText(text).locator('visible=true').first().waitFor()
    const beyond = await page.evaluate(() => [...document.querySelectorAll('html, table')].filter(e => e.scrollWidth > 390).length)
    assert.equal(beyond, 0, name)
    await shoot('phone-' + name)
  }
  for (const [name, text] of [['overview', 'Network'], ['accounts', 'Open accounts'], ['connectors', 'savanna'], ['savanna', 'never'], ['words', 'Escrow'], ['payments', '1,250 JPY']]) {
    await go(name)
    await fits(name, text)
    for (const ledger of await page.locator('.map .ledger').all()) {
      const {x, width} = await ledger.boundingBox()
      assert(x >= 0 && x + width <= 390, 'a ledger is off the screen')
    }
  }
  await page.locator('tr', {hasText: '1,250 JPY'}).getByRole('link').click()
  await fits('payment', /^executed$/)
  await page.setViewportSize({width: 1440, height: 900})
})

test('a connector is killed, the money comes back, and the connector is restarted', async () => {
  await go('overview')
  await press('Kill pacific in mid-payment')
  await see('pacific down')
  await shoot('pending')
  await see(/pacific stalled.*kenya:1 had all its money back at/)
  await see('never locked')
  await shoot('refunded')
  await go('payments')
  await see('pacific', page.locator('section', {hasText: 'Latest failures'}))
  await go('overview')
  await press('Kill europe/1')
  await see('europe/1, pacific down')
  await shoot('broken')
  await press('Restart pacific')
  await press('Kill europe/2')
  await see('europe without a quorum')
  assert.equal(await page.locator('.map .ledger', {hasText: 'europe'}).locator('circle.ring').count(), 0)
  await press('Restart europe/2')
  await press('Restart europe/1')
  await see('All 19 nodes up')
})

const relay = (...args) => execFileSync(RELAY, [...args, '--net', net], {encoding: 'utf8'})
const visit = hash => page.evaluate(hash => { location.hash = hash }, hash)
const button = name => page.getByRole('button', {name, exact: true})

test('an order that waits is listed, and Back does not lead to paying it twice', async () => {
  const before = balance('japan:2')
  await go('overview')
  await press('Kill japan/wallet')
  await see('japan/wallet down')
  const deadline = new Date(Date.now() + 900_000) // So that it waits for as long as a busy machine needs.
  const first = page, other = page = await open(link)
  await quote('1,234', 'atomic')
  await button('Pay japan:2').waitFor()
  page = first
  await page.route('**/api/pay', route => route.continue({postData: {...route.request().postDataJSON(), deadline}}), {times: 1})
  await quote('1,234', 'atomic')
  await press('Pay japan:2')
  await see('from kenya:1 to japan:2', page.locator('main#payment'))
  await other.getByRole('button', {name: 'Pay japan:2'}).click() // Its quote is older than the order.
  await see('already has 1 payment to japan:2 under way', other)
  await other.close()
  await page.goBack()
  await see('Your last payment')
  assert.equal(await page.getByLabel('Amount').inputValue(), '')
  await quote('1,234', 'atomic')
  await see('already has 1 payment to japan:2 under way')
  assert(await button('Pay japan:2').isDisabled())
  await shoot('another')
  await page.getByLabel('This is another payment').check()
  assert(await button('Pay japan:2').isEnabled())
  for (const hash of ['#/payments', '#/account/kenya:1']) {
    await visit(hash)
    await see('1,234 JPY', page.locator(`main#${hash.split('/')[1]} section`, {hasText: 'Payments under way'}))
  }
  await go('overview')
  await press('Restart japan/wallet')
  await go('Send a payment')
  await see(/^paid$/)
  await see('All 19 nodes up')
  await visit('#/account/japan:2')
  await see('1,234 JPY')
  assert.equal(balance('japan:2'), before + 1234)
})

test('a second payment is held back if the first has just been paid, or has not been answered yet', async () => {
  const before = balance('japan:2')
  await quote('1,234', 'atomic')
  await see('kenya:1 has just made 1 payment of this amount to japan:2')
  assert(await button('Pay japan:2').isDisabled())

  const first = page, other = page = await open(link)
  await quote('333', 'atomic')
  page = first
  await quote('333', 'atomic')
  const tabs = [first, other], buttons = tabs.map(tab => tab.getByRole('button', {name: 'Pay japan:2'}))
  for (const pay of buttons) await pay.waitFor()
  await Promise.all(buttons.map(pay => pay.evaluate(button => button.click())))
  await Promise.all(tabs.map(tab => see(/japan:2 has the money|This is another payment/, tab)))
  const held = await other.getByLabel('This is another payment').count() ? other : first
  assert.equal(balance('japan:2'), before + 333)
  await held.getByLabel('This is another payment').check()
  await held.getByRole('button', {name: 'Pay japan:2'}).click()
  await see('japan:2 has the money', held)
  assert.equal(balance('japan:2'), before + 666)
  await other.close()
})

test('a time is shown in UTC, and a statement takes it', async () => {
  await visit('#/account/kenya:amina')
  const shown = await page.locator('tr', {hasText: 'till 4'}).locator('td').first().textContent()
  assert.match(shown, /^\d{4}-\d\d-\d\dT[\d:]{8}Z$/)
  for (const from of [shown, shown.slice(0, 10)]) assert.match(relay('statement', 'kenya:amina', '--from', from), /till 4/)
})

test('a connector that is down stays in its corridor, and a payment says what it waits for', async () => {
  await go('overview')
  await press('Kill pacific')
  await see('pacific down')
  const fresh = await open(link) // It has never seen pacific up.
  await fresh.evaluate(() => { location.hash = '#/connectors/europe/japan' })
  await see('1 connector', fresh)
  await see('down', fresh.locator('tr', {hasText: 'pacific'}))
  await fresh.close()
  await page.route('**/api/payment?*', route => route.fulfill({json: {state: 'pending', sender: 'kenya:1', receiver: 'japan:2', amount: 5, key: 'waits'}}))
  await visit('#/payment/kenya:1/waits')
  await see('It may be waiting because pacific is down.')
  await go('overview')
  await page.unroute('**/api/payment?*')
  await press('Restart pacific')
  await press('Kill kenya/wallet/2')
  await press('Restart kenya/wallet/2')
  await see('All 19 nodes up')
})

test('notaries that are not ready make no quorum', async () => {
  await page.route('**/api/state?*', async route => {
    const json = await (await route.fetch()).json()
    await route.fulfill({json: {...json, nodes: {...json.nodes, oslo: 'unready', lima: 'unready'}}})
  })
  await see('notaries without a quorum')
  await page.unrouteAll({behavior: 'wait'})
  await see('All 19 nodes up')
})

test('a newcomer says what it waits for', async () => {
  await go('overview')
  await page.route('**/api/state?*', async route => {
    const json = await (await route.fetch()).json()
    assert.equal(json.joining, undefined)
    await route.fulfill({json: {...json, joining: {oslo: {met: false, waiting: 'to be admitted', cause: 'this node is refused by <lima>'}}}})
  })
  await see('to be admitted')
  await see('refused by <lima>')
  await page.unrouteAll({behavior: 'wait'})
})

test('a bad amount is told its own fault', async () => {
  for (const [amount, answer] of [['0', 'at least 1 JPY'], ['-5', 'cannot be negative'], ['10 USD', 'must be in JPY, and not in USD'], ['1.5', 'finer than']]) {
    await quote(amount, 'atomic')
    await see(answer)
  }
})

test('a double click does one thing, and Enter does none', async () => {
  const sent = [], note = request => request.method() === 'POST' && sent.push(request.postDataJSON().action)
  await visit('#/account/kenya:baraka')
  page.on('request', note)
  await page.getByLabel('Reason').fill('fraud')
  await page.getByLabel('Reason').press('Enter')
  await press('Freeze')
  await press('Unfreeze') // It has taken the place of Freeze.
  await page.getByLabel('Reason').fill('typed meanwhile')
  await button('Unfreeze').hover()
  await page.mouse.down({clickCount: 2})
  await page.mouse.up({clickCount: 2})
  await page.waitForResponse('**/api/account?*')
  page.off('request', note)
  assert.deepEqual(sent, ['freeze'])
  await see('kenya:baraka was frozen.')
})

test('a slow act on one account neither drops nor answers for an act on another', async () => {
  let release
  const held = new Promise(resolve => { release = resolve })
  await page.route('**/api/accounts?at=kenya*', async route => { await held; await route.abort() }, {times: 1})
  for (const at of ['kenya:3', 'europe:3']) {
    await visit('#/account/' + at)
    await see('in ' + at)
    await page.getByLabel('Reason').fill('fraud')
    await press('Freeze')
  }
  await button('Unfreeze').waitFor()
  release()
  await page.getByLabel('Reason').fill('cleared')
  await press('Unfreeze')
  await see('europe:3 was unfrozen.')
  await visit('#/account/kenya:3')
  await see('The console did not answer.')
})

test('opening says nothing that is not so', async () => {
  await visit('#/accounts/kenya')
  for (const [names, answer] of [['amina', 'Not done for kenya:amina'], ['amina, ivy', 'Done for kenya:ivy, but not done for kenya:amina'], ['Amina Yusuf', 'has a space'], [',', 'Name an account']]) {
    await page.getByLabel('Names').fill(names)
    await press('Open')
    await see(answer)
  }
  assert.doesNotMatch(relay('accounts', 'list', 'kenya'), /Yusuf/)
})

test('the pages show a dead node of two, silent notaries, a new price and why there is no quote', async () => {
  await visit('#/account/kenya:100%')
  await page.locator('main#account').waitFor()
  await quote('12.345', 'atomic')
  await see('finer than the smallest unit')
  await quote('900,000', 'atomic')
  await see('kenya:1 has only')

  const file = join(net, 'nodes/savanna/node.toml')
  writeFileSync(file, readFileSync(file, 'utf8').replace(/^(\s*fee = )500$/m, '$1517'))
  execFileSync(RELAY, ['admin', 'reload', file])
  await go('connectors')
  await see('5.17 KES')

  await go('overview')
  const notaries = await page.locator('dl.nodes dd').last().getByRole('button').allTextContents()
  const victims = ['kenya/wallet', ...notaries.slice(0, 2)]
  for (const node of victims) await press('Kill ' + node)
  await see(/kenya\/wallet.* down/, page.locator('nav'))
  await see('notaries without a quorum')
  for (const node of victims) await press('Restart ' + node)
  await see('All 19 nodes up')
})

async function fetched(button, on = page) {
  const [file] = await Promise.all([on.waitForEvent('download'), on.getByRole('button', {name: button, exact: true}).click()])
  return readFileSync(await file.path(), 'utf8')
}

test('a treasurer sees how long each account lasts, and who has paid in', async () => {
  relay('accounts', 'open', 'japan:pacific-treasury')
  const {secret} = JSON.parse(relay('tokens', 'issue', 'japan:pacific-treasury', 'desk', '--scopes', 'read,pay,receive', '--json'))
  const config = join(net, 'nodes', 'pacific', 'node.toml')
  writeFileSync(join(scratch, 'japan.token'), secret)
  writeFileSync(config, `${readFileSync(config, 'utf8')}\n[connector.treasury.japan]\ntoken_file = '${join(scratch, 'japan.token')}'\n`)
  execFileSync(RELAY, ['admin', 'reload', config])
  relay('pay', 'japan:7', 'japan:pacific-treasury', '321', '--memo', 'top-up 7')
  relay('pay', 'kenya:9', 'japan:2', '10,000')
  relay('pay', 'europe:8', 'japan:2', '10,000')
  await go('connectors')
  await go('pacific')
  for (const text of [/[\d,.]+ hours/, 'not draining', 'top-up 7', 'swept from the treasury account', 'Wallets served: all.']) await see(text)
  await shoot('treasury')
})

test('an operator balances its book, and freezes a connector', async () => {
  await go('ledgers')
  await go('europe')
  assert.match(await fetched('Download the trial balance'), /account,europe:savanna,[^]*\ntotal,,([\d.]+),EUR,\nissued,,\1,EUR,\n$/)
  await page.getByLabel('Account').fill('nobody')
  await press('Show')
  await see('There is no such account')
  await page.getByLabel('Account').fill('savanna')
  await press('Show')
  await page.getByLabel('Reason').fill('order 12')
  await press('Freeze')
  await see('The operator has frozen it.')
  await page.getByRole('cell', {name: 'order 12'}).waitFor()
  assert.match(await fetched('Download the statement'), /^line,.*\nopening,[^]*\npayment,[^]*\nclosing,/)
  await shoot('book')
  await go('savanna')
  await see('frozen by its operator')
  await page.goBack()
  await page.getByLabel('Reason').fill('order 12 ends')
  await press('Unfreeze')
  await see('was lifted')
})

test('a compliance officer sets lists and a sender’s data, and exports', async () => {
  await visit('#/accounts/kenya')
  await page.getByLabel('Ledgers in transit', {exact: true}).fill('atlantis')
  await press('Set the ledgers in transit')
  await see('The directory has no ledger')
  await page.getByLabel('Ledgers in transit', {exact: true}).fill('europe')
  await press('Set the ledgers in transit')
  await see('Ledgers in transit: all but europe.')
  assert.throws(() => relay('quote', 'kenya:8', 'japan:2', '10'), /no_route/)
  await page.getByLabel('Ledgers in transit', {exact: true}).fill('')
  await press('Set the ledgers in transit')
  await see('Ledgers in transit: all.')
  await shoot('compliance')

  await visit('#/account/kenya:8')
  await see('has no verified data')
  await page.getByLabel('Verified data').fill('{"originator": {"name": "<b>Amina</b>"}}')
  await press('Save the data')
  await see('{"originator":{"name":"<b>Amina</b>"}}')
  relay('pay', 'kenya:8', 'japan:2', '77', '--key', 'identified')
  await go('accounts')
  await go('kenya')
  assert.match(await fetched('Export for a regulator'), /kenya:8,japan:2,.*kenya > .* > europe > .* > japan.*<b>Amina/)
})

test('a read-only token opens a console that finds and explains, and can spend nothing', async () => {
  const {id} = JSON.parse(relay('pay', 'kenya:8', 'japan:2', '4,321', '--memo', 'sought', '--json'))
  process.env.RELAY_TOKEN = JSON.parse(relay('tokens', 'issue', 'kenya', 'support', '--scopes', 'read', '--json')).secret
  const urlOf = node => 'http://' + readFileSync(join(net, 'nodes', node, 'node.toml'), 'utf8').match(/\[wallet][^]*?listen = '(.*)'/)[1]
  const desk = await open(await serve('console', '--wallet', ['kenya.wallet', 'kenya.wallet.2'].map(urlOf).join()))
  delete process.env.RELAY_TOKEN
  for (const tab of ['ledgers', 'connectors', 'committees', 'accounts', 'payments']) await go(tab, desk)
  await desk.getByLabel('ID', {exact: true}).fill(id)
  await desk.evaluate(async () => (await import('./store.js')).store.redraw()) // As it does each second.
  assert.equal(await desk.getByLabel('ID', {exact: true}).inputValue(), id)
  await desk.getByRole('button', {name: 'Look it up'}).click()
  await go('to japan:2', desk)
  for (const text of ['4,321 JPY', 'from the order to the first lock']) await see(text, desk)
  await shoot('support-payment', desk)

  await desk.evaluate(() => { location.hash = '#/account/kenya:8' })
  await desk.getByLabel('At least').fill('1,000')
  await desk.getByRole('button', {name: 'Filter'}).click()
  await desk.waitForFunction(() => document.querySelectorAll('tbody tr').length === 1)
  assert.match(await fetched('Download the statement', desk), /\n,,opening,[^]*,sought,[^]*,4321,JPY,[^]*\n,,closing,/)
  await shoot('support-account', desk)
  assert.deepEqual(await desk.getByRole('button').allTextContents(), ['Filter', 'Download the statement'])
  assert.equal(await desk.getByRole('link', {name: 'Send a payment'}).count(), 0)
  const order = {key: 'forbidden', sender: 'kenya:8', receiver: 'kenya:9', amount: 1, max_cost: 1}
  const told = await desk.evaluate(async order => (await import('./store.js')).api('pay', order).catch(error => error.code), order)
  assert.equal(told, 'not_authorized')
  await desk.close()
  await go('overview')
})

test('traffic reaches the charts and the map', async () => {
  await press('Start some traffic')
  await page.locator('.corridor').getByText(/^([2-9]|\d\d)[\d.]* a second/).first().waitFor()
  await page.locator('.figure').getByText(/^\d{2,},\d{3} an hour/).waitFor()
  await see(/^p99 at most \d/)
  await shoot('overview')
  await press('Stop the traffic')
})

test('a firm’s console shows only what its credentials allow', async () => {
  const firm = await open(await serve('console', join(net, 'nodes/europe.wallet/node.toml')))
  await see('9 of 18 nodes seen', firm)
  await shoot('firm', firm)
  assert.doesNotMatch(await firm.textContent('body'), /Break something|Conserved|kenya:1 →/)
  await firm.evaluate(() => { location.hash = '#/payment/kenya:1/any' })
  await see('no token for the wallet of "kenya"', firm)
})
