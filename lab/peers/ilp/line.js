// Prints the most payments a second that Interledger's own connector carries over three hops, with 99% paid within a second.
// A sender, two connectors and a receiver are each a process, and speak BTP over loopback. Nothing is saved or signed.
//
//   node line.js SECONDS
import { fork } from "node:child_process";
import { hash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import * as ilp from "ilp-packet";
import btp from "ilp-plugin-btp";

const secret = "line";
/** @param {number} port */
const listening = (port) => ({ listener: { port, secret, wsOpts: { port, host: "127.0.0.1" } } });
/** @param {number} port */
const dialling = (port) => ({ server: `btp+ws://:${secret}@127.0.0.1:${port}` });

/** @param {number} from @param {number} to @returns {Promise<void>} */
async function connect(from, to) {
  /** Its limits never bind. @param {object} options */
  const account = (options) => ({
    relation: "peer", plugin: "ilp-plugin-btp", assetCode: "USD", assetScale: 2, sendRoutes: false, receiveRoutes: false, options,
    balance: { maximum: "1000000000000000" }, rateLimit: { refillPeriod: 1000, refillCount: 1e9, capacity: 1e9 },
  });
  const { default: app } = await import("ilp-connector/dist/app.js"); // Its index would start a connector of its own.
  await app.default({
    ilpAddress: `test.c${from}`, backend: "one-to-one", spread: 0, store: "memory",
    accounts: { from: account(listening(from)), to: account(dialling(to)) }, routes: [{ targetPrefix: "test.receiver", peerId: "to" }],
  }).listen();
}

/** The fulfilment travels in the packet, which spares both ends the work of STREAM. @param {number} port @returns {Promise<void>} */
async function receive(port) {
  const plugin = new btp.default(listening(port));
  plugin.registerDataHandler(async (packet) => ilp.serializeIlpFulfill({ fulfillment: ilp.deserializeIlpPrepare(packet).data, data: Buffer.alloc(0) }));
  await plugin.connect();
}

/** @param {InstanceType<typeof btp.default>} plugin @returns {Promise<boolean>} Whether it was paid. */
async function pay(plugin) {
  const data = randomBytes(32);
  const reply = await plugin.sendData(ilp.serializeIlpPrepare({
    amount: "100", destination: "test.receiver.1", executionCondition: hash("sha256", data, "buffer"), expiresAt: new Date(Date.now() + 30_000), data,
  }));
  return reply[0] === ilp.Type.TYPE_ILP_FULFILL && ilp.deserializeIlpFulfill(reply).fulfillment.equals(data);
}

/** @param {InstanceType<typeof btp.default>} plugin @param {number} seconds @param {number} atOnce @returns {Promise<number>} The rate, or 0 if it misses the marks. */
async function measure(plugin, seconds, atOnce) {
  let paid = 0, late = 0, failed = 0;
  const start = performance.now();
  await Promise.all(Array.from({ length: atOnce }, async () => {
    for (let sent; (sent = performance.now()) < start + seconds * 1000; ) {
      if (await pay(plugin)) paid++;
      else failed++;
      if (performance.now() - sent > 1000) late++;
    }
  }));
  const rate = Math.round((1000 * paid) / (performance.now() - start));
  console.error(`${atOnce} at once: ${rate} a second, ${late} late, ${failed} failed`);
  return failed <= paid / 1000 && late <= paid / 100 ? rate : 0;
}

/** @returns {Promise<number>} */
async function freePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  await once(server.close(), "close");
  return port;
}

/** @param {number} seconds @returns {Promise<void>} */
async function send(seconds) {
  const [first, second, last] = await Promise.all([freePort(), freePort(), freePort()]);
  for (const role of [["receive", last], ["connect", second, last], ["connect", first, second]]) {
    fork(import.meta.filename, role.map(String), { stdio: ["ignore", "ignore", "inherit", "ipc"] });
  }
  const plugin = new btp.default(dialling(first));
  await plugin.connect();
  for (let tries = 0; !(await pay(plugin)); await sleep(500)) {
    if (++tries === 60) throw new Error("no payment has crossed the line in 30 s");
  }
  await measure(plugin, 5, 32); // So that its code is compiled.
  let best = 0;
  for (const atOnce of [32, 256, 1024]) best = Math.max(best, await measure(plugin, seconds, atOnce));
  console.log(best);
  process.exit();
}

const [role, from, to] = process.argv.slice(2);
process.on("disconnect", () => process.exit());
if (role === "receive") await receive(Number(from));
else if (role === "connect") await connect(Number(from), Number(to));
else await send(Number(role ?? 20));
