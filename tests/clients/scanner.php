<?php
// php scanner.php PORT   As scanners.js, with phpredis. It obeys "scan" and "keys".

function scan_all(RedisCluster $client): array {
    $keys = [];
    foreach ($client->_masters() as $node) {
        $cursor = null;
        do {
            array_push($keys, ...($client->scan($cursor, $node) ?: []));
        } while ($cursor > 0);
    }
    return $keys;
}

$client = new RedisCluster(null, ["127.0.0.1:$argv[1]"]);
echo "connected\n";
while ($order = fgets(STDIN)) {
    try {
        $keys = trim($order) == 'scan' ? scan_all($client) : $client->keys('*');
        echo 'ok ', count(array_unique($keys)), "\n";
    } catch (Throwable $error) {
        echo 'error ', $error->getMessage(), "\n";
    }
}
