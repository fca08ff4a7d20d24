// node libraries.js SCENARIO PORT...   Uses one library as its manual does, and exits with 0 if all went well.
// In the middle it prints "fail over", and goes on after a line on standard input.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { createAdapter, createShardedAdapter } from "@socket.io/redis-adapter";
import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";
import { Cluster } from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createCluster } from "redis";
import Redlock from "redlock";
import { Server } from "socket.io";
import { io } from "socket.io-client";

const [scenario, ...ports] = process.argv.slice(2);
const seeds = ports.map((port) => ({ host: "127.0.0.1", port: Number(port) }));
const ignore = () => {};
const ioredis = () => new Cluster(seeds, { redisOptions: { maxRetriesPerRequest: null } }).on("error", ignore);

// The test kills the primary that serves the hash tag {t}.
async function failOver() {
  console.log("fail over");
  await once(process.stdin, "data");
}

async function until(condition) {
  while (!(await condition())) await sleep(50);
}

async function bullmq() {
  const options = () => ({ connection: ioredis(), prefix: "{t}" });
  const queue = new Queue("fares", options()).on("error", ignore);
  // From the start, since a job can finish before the first read for new events has been sent.
  const events = new QueueEvents("fares", { ...options(), lastEventId: "0" }).on("error", ignore);
  const done = new Set();
  const work = async (job) => {
    if (job.name === "flaky" && job.attemptsMade === 0) throw new Error("try again");
    done.add(job.data.cents);
    if (job.name !== "total") return job.data.cents;
    return Object.values(await job.getChildrenValues()).reduce((sum, cents) => sum + cents);
  };
  const worker = new Worker("fares", work, { ...options(), concurrency: 4, drainDelay: 1 }).on("error", ignore);
  await events.waitUntilReady();

  const finish = async (adding) => (await adding).waitUntilFinished(events);
  assert.equal(await finish(queue.add("plain", { cents: 1 })), 1);
  assert.equal(await finish(queue.add("later", { cents: 2 }, { delay: 100, priority: 3 })), 2);
  assert.equal(await finish(queue.add("flaky", { cents: 3 }, { attempts: 2, backoff: 20 })), 3);
  const children = [4, 5].map((cents) => ({ name: "leg", queueName: "fares", data: { cents } }));
  const flows = new FlowProducer(options()).on("error", ignore);
  const flow = await flows.add({ name: "total", queueName: "fares", data: { cents: 6 }, children });
  assert.equal(await finish(flow.job), 9);

  await queue.pause();
  await queue.addBulk(Array.from({ length: 100 }, (_, i) => ({ name: "plain", data: { cents: 7 + i } })));
  await failOver();
  await queue.resume();
  await until(async () => (await queue.getCompletedCount()) === 106);
  assert.equal(done.size, 106);
  assert.equal(await finish(queue.add("plain", { cents: 0 })), 0);
  await worker.close();
}

async function redlock() {
  const [holder, rival] = [0, 1].map(() => new Redlock([ioredis()], { retryCount: 0 }));
  const lock = await holder.lock("{t}driver", 600_000);
  await assert.rejects(rival.lock("{t}driver", 1000));
  await failOver();
  await assert.rejects(rival.lock("{t}driver", 1000));
  await (await lock.extend(600_000)).unlock();
  await rival.lock("{t}driver", 600_000);
}

async function rateLimiter() {
  const limiter = new RateLimiterRedis({ storeClient: ioredis(), points: 3, duration: 600 });
  assert.equal((await limiter.consume("{t}rider", 2)).remainingPoints, 1);
  await failOver();
  assert.equal((await limiter.get("{t}rider")).consumedPoints, 2);
  assert.equal((await limiter.consume("{t}rider")).remainingPoints, 0);
  await assert.rejects(limiter.consume("{t}rider"), (refusal) => refusal.msBeforeNext > 0);
}

async function socketIo(makeAdapter) {
  const serve = async () => {
    const http = createServer();
    const server = new Server(http, { adapter: await makeAdapter() });
    server.on("connection", (socket) => socket.join("trip"));
    await once(http.listen(0, "127.0.0.1"), "listening");
    return [server, `http://127.0.0.1:${http.address().port}`];
  };
  const [[sender], [, url]] = [await serve(), await serve()];
  let heard;
  io(url).on("position", (position) => (heard = position));
  // Messages are not stored, so one sent while a subscription is being made can be missed.
  const passes = (position) => until(() => (sender.to("trip").emit("position", position), heard === position));
  await passes("before");
  assert.equal((await sender.fetchSockets()).length, 1);
  await failOver();
  await passes("after");
}

async function sharded() {
  const rootNodes = seeds.map((socket) => ({ socket }));
  const connect = async () => {
    const client = createCluster({ rootNodes }).on("error", ignore);
    await client.connect();
    return client;
  };
  return createShardedAdapter(await connect(), await connect(), { channelPrefix: "{t}" });
}

// The adapters do not wait for their own publications, which fail during a failover.
if (scenario.startsWith("socket.io")) process.on("unhandledRejection", ignore);
await {
  bullmq,
  redlock,
  "rate-limiter-flexible": rateLimiter,
  "socket.io-sharded": () => socketIo(sharded),
  "socket.io-classic": () => socketIo(() => createAdapter(ioredis(), ioredis())),
}[scenario]();
process.exit(0);
