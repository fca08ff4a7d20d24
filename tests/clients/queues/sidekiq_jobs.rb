# ruby sidekiq_jobs.rb work|queue PORT   See ../test_gateway_clients.py.
require "sidekiq"
require "sidekiq/cli"
require "redis/namespace"

$stdout.sync = true
role, port = ARGV
redis = { url: "redis://127.0.0.1:#{port}", namespace: "{q}" }

class Job
  include Sidekiq::Worker
  def perform(number) = $stdout.write("ok #{number}\n")
end

Sidekiq.redis = redis
Sidekiq.logger.level = :warn
Redis.silence_deprecations = true
if role == "work"
  $LOADED_FEATURES << File.expand_path(__FILE__)  # Sidekiq requires the file that it is given.
  Sidekiq::CLI.instance.parse(["--require", File.expand_path(__FILE__), "--concurrency", "4"])
  Sidekiq::CLI.instance.run
else
  1.step do |number|
    Job.perform_async(number)
    puts "ok #{number}"
    sleep 0.002
  end
end
