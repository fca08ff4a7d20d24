// node-redis with its cache on. For each line of input it prints the value of that key.
import { createInterface } from "node:readline";
import { createClient, createCluster } from "redis";

const [kind, port] = process.argv.slice(2);
const url = `redis://127.0.0.1:${port}`;
const options = { RESP: 3, clientSideCache: { ttl: 0, maxEntries: 0 } };
const client = kind === "gateway" ? createClient({ url, ...options }) : createCluster({ rootNodes: [{ url }], ...options });
client.on("error", (error) => console.error(error));
await client.connect();
for await (const key of createInterface({ input: process.stdin })) console.log(await client.get(key));
client.destroy();
