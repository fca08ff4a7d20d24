<?php
// php writer.php PROFILE KEY PORT...   See ../application.py.
[, $profile, $key] = $argv;
$seeds = array_map(fn($port) => "127.0.0.1:$port", array_slice($argv, 3));
$tuned = $profile === "tuned";

for ($client = null; ; usleep(10000)) {
    try {
        $client ??= $tuned ? new RedisCluster(null, $seeds, 1, 1) : new RedisCluster(null, $seeds);
        $value = $client->incr($key);
        if ($value === false) throw new RedisClusterException((string) $client->getLastError());
        echo "ok $value\n";
    } catch (RedisException | RedisClusterException $error) {
        echo "error {$error->getMessage()}\n";
        if ($tuned) $client = null;
    }
}
