# ruby writer.rb PROFILE KEY PORT   See ../application.py.
require "redis"

$stdout.sync = true
_, key, port = ARGV
client = Redis.new(cluster: ["redis://127.0.0.1:#{port}"])
loop do
  puts "ok #{client.incr(key)}"
rescue Redis::BaseError => error
  puts "error #{error.inspect}"
ensure
  sleep 0.01
end
