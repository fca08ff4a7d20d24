// node scanners.js LIBRARY PORT   Connects, and then obeys each line of its input, "scan" or "flush", by asking
// every primary as the library's manual says. It prints "ok", with the number of keys for a scan, or "error".
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const [library, port] = process.argv.slice(2);
const seed = { host: "127.0.0.1", port: Number(port) };
const ignore = () => {};

async function collect(pages, keys) {
  for await (const page of pages) page.forEach((key) => keys.add(key));
}

async function ioredis() {
  const { Cluster } = await import("ioredis");
  const client = new Cluster([seed]).on("error", ignore);
  await client.ping();
  return {
    scan: (keys) => Promise.all(client.nodes("master").map((node) => collect(node.scanStream(), keys))),
    flush: () => Promise.all(client.nodes("master").map((node) => node.flushall())),
  };
}

async function nodeRedis() {
  const { createCluster } = await import("redis");
  const client = createCluster({ rootNodes: [{ socket: seed }] }).on("error", ignore);
  await client.connect();
  const each = (act) => Promise.all(client.masters.map(async (node) => act(await client.nodeClient(node))));
  return {
    scan: (keys) => each((node) => collect(node.scanIterator(), keys)),
    flush: () => each((node) => node.flushAll()),
  };
}

async function glide() {
  const { ClusterScanCursor, GlideClusterClient, Logger } = await import("@valkey/valkey-glide");
  Logger.setLoggerConfig("off");
  const advancedConfiguration = { connectionTimeout: 30_000 };
  const client = await GlideClusterClient.createClient({ addresses: [seed], requestTimeout: 2000, advancedConfiguration });
  async function* pages() {
    for (let cursor = new ClusterScanCursor(), page; !cursor.isFinished(); yield page) {
      [cursor, page] = await client.scan(cursor);
    }
  }
  return { scan: (keys) => collect(pages(), keys), flush: () => client.flushall() };
}

const client = await { ioredis, "node-redis": nodeRedis, glide }[library]();
console.log("connected");
for await (const order of createInterface({ input: process.stdin })) {
  const keys = new Set();
  const done = client[order](keys).then(() => (order === "scan" ? `ok ${keys.size}` : "ok"), (error) => `error ${error}`);
  console.log(await Promise.race([done, sleep(5000, "waiting")]));
}
process.exit(0);
