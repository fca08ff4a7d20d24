// node writer.js LIBRARY PROFILE KEY PORT...   See ../application.py.
import { setTimeout as sleep } from "node:timers/promises";

const [library, profile, key, ...ports] = process.argv.slice(2);
const tuned = profile === "tuned";
const seeds = ports.map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const ignore = () => {};

async function ioredis() {
  const { Cluster } = await import("ioredis");
  const options = {
    retryDelayOnFailover: 0,
    slotsRefreshInterval: 1000,
    slotsRefreshTimeout: 500,
    redisOptions: { commandTimeout: 1000, autoResendUnfulfilledCommands: false },
  };
  return new Cluster(seeds, tuned ? options : {}).on("error", ignore);
}

async function nodeRedis() {
  const { createCluster } = await import("redis");
  const options = { minimizeConnections: true, topologyRefreshOnReconnectionAttemptStrategy: 200 };
  const rootNodes = seeds.map((socket) => ({ socket }));
  const client = createCluster({ rootNodes, ...(tuned ? options : {}) }).on("error", ignore);
  return { ready: client.connect(), incr: (name) => client.incr(name), close: () => client.destroy() };
}

async function glide() {
  const { GlideClusterClient, Logger } = await import("@valkey/valkey-glide");
  Logger.setLoggerConfig("off");
  const options = { requestTimeout: 1000, advancedConfiguration: { connectionTimeout: 500 } };
  return GlideClusterClient.createClient({ addresses: seeds, ...(tuned ? options : {}) });
}

function withinASecond(promise) {
  let timer;
  const late = new Promise((_, reject) => (timer = setTimeout(reject, 1000, new Error("no answer"))));
  return Promise.race([promise, late]).finally(() => clearTimeout(timer));
}

// No setting makes these two leave a frozen node, so the application gives up on the client and makes another.
const replaced = tuned && library !== "ioredis";
const connect = { ioredis, "node-redis": nodeRedis, glide }[library];
const bounded = replaced ? withinASecond : (promise) => promise;

for (let client; ; await sleep(10)) {
  try {
    client ??= await connect();
    await bounded(client.ready);
    console.log("ok", await bounded(client.incr(key)));
  } catch (error) {
    console.log("error", String(error).split("\n")[0]);
    if (replaced) {
      client?.close();
      client = undefined;
      seeds.push(seeds.shift());
    }
  }
}
