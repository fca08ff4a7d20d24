# ruby scanner.rb PORT   As scanners.js, with redis-rb. It obeys "scan" and "keys".
require 'redis'

$stdout.sync = true
client = Redis.new(cluster: ["redis://127.0.0.1:#{ARGV[0]}"])
puts 'connected'
$stdin.each_line(chomp: true) do |order|
  puts "ok #{(order == 'scan' ? client.scan_each.to_a : client.keys('*')).uniq.size}"
rescue Redis::BaseError => e
  puts "error #{e}"
end
