<?php
// php predis.php PROFILE KEY PORT   See ../application.py.
require "Predis/Autoloader.php";
Predis\Autoloader::register();
[, , $key, $port] = $argv;
$client = new Predis\Client(["tcp://127.0.0.1:$port"], ["cluster" => "redis"]);

for (; ; usleep(10000)) {
    try {
        echo "ok {$client->incr($key)}\n";
    } catch (Predis\PredisException $error) {
        echo "error {$error->getMessage()}\n";
    }
}
