// node bullmq_jobs.js work|queue PORT   See ../test_gateway_clients.py.
import { setTimeout as sleep } from "node:timers/promises";

import { Queue, Worker } from "bullmq";
import { Redis } from "ioredis";

const [role, port] = process.argv.slice(2);
const options = { connection: new Redis(Number(port), "127.0.0.1", { maxRetriesPerRequest: null }), prefix: "{q}" };

if (role === "work") {
  new Worker("jobs", async (job) => console.log(`ok ${job.data}`), { ...options, concurrency: 4 }).on("error", (error) =>
    console.log("error", String(error)),
  );
} else {
  const queue = new Queue("jobs", options);
  for (let number = 1; ; number++, await sleep(2)) {
    await queue.add("job", number);
    console.log("ok", String(number));
  }
}
