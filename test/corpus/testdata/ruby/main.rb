# The Ruby programs of the corpus. _HANDLER selects one.

require "digest"
require "json"
require "net/http"
require "openssl"
require "securerandom"

def read_nanoseconds = Process.clock_gettime(Process::CLOCK_REALTIME, :nanosecond)

# As in concurrent-ruby, a named worker has tasks that the next call drops if the process ID has changed.
def start_guarded_worker(name, tasks = [:refresh])
  owner_id = Process.pid
  started = Queue.new
  Thread.new { started << (Thread.current.name = name) && sleep }
  started.pop
  ->(_step) { Process.pid == owner_id ? tasks.size : tasks.clear.size }
end

# Each program initializes its state and returns its handler.
PROGRAMS = {
  "request_id" => -> { ->(_step) { $request_id } },
  "garbage_collection" => lambda do
    rows = Array.new(100_000) { |index| "row #{index}" }
    lambda do |step|
      rows = rows.each_with_index.map { |row, index| index % 7 == step ? "#{row}/#{step}" : row }
      GC.start
      Digest::SHA256.hexdigest(rows.join)
    end
  end,
  "guarded_worker" => -> { start_guarded_worker("worker-1") },
  "guarded_worker_of_named_pool" => -> { start_guarded_worker("preloader-worker-1") },
  "guarded_worker_with_long_name" => -> { start_guarded_worker("price_preloaders-worker-1") },
  "watcher_without_a_queue" => -> { start_guarded_worker("configuration-watcher", []) },
  "worker_without_a_queue" => -> { start_guarded_worker("io-worker-1", []) },
  "threads" => lambda do
    requests, replies = Queue.new, Queue.new
    4.times { Thread.new { loop { replies << requests.pop**2 } } }
    sequence = Enumerator.produce(1) { |value| value * 3 } # runs on a fiber
    sequence.next
    lambda do |step|
      100.times { |index| requests << index + step }
      [Array.new(100) { replies.pop }.sum, sequence.next, `echo #{step}`]
    end
  end,
  "constant_seeds" => lambda do
    srand(42)
    generators = [Random, Random.new(7), Random.new(20_240_131), Random.new(0x1234_5678_9abc_def0_1234), Random.new(Digest::MD5.hexdigest("seed").to_i(16))]
    wide_seeds = [2**64, 1 << 100, 2**127 - 1, 10**70, 20_240_131 << 64 | 3, 7 << 400, Digest::SHA256.hexdigest("seed").to_i(16)]
    generators += wide_seeds.map { |seed| Random.new(seed) }
    draw = ->(_step) { generators.map(&:rand) }
    draw.tap { draw.call(0) }
  end,
  # The strings reuse the generators' memory, whose last fields remain in their unused capacity.
  "freed_generators" => lambda do
    1000.times { Random.new(42).rand }
    GC.start
    row = "id,name,amount,currency,created_at"
    pages = Array.new(1000) { 70.times.with_object(+"") { |_, page| page << row } }
    ->(_step) { pages.count { |page| page != row * 70 } }
  end,
  "duplicated_generator" => lambda do
    generator = Random.new
    ->(_step) { [generator.dup, generator.clone, Marshal.load(Marshal.dump(generator))].map { |copy| copy.rand(2**60) } }
  end,
  # The handler waits for 10 more values, so the last one is drawn entirely after the restore.
  "drawing_thread" => lambda do
    generator, values = Random.new(read_nanoseconds), []
    Thread.new { loop { values << generator.bytes(100_000).unpack1("q") } }
    sleep 0.01 while values.empty?
    lambda do |_step|
      value_count = values.size + 10
      sleep 0.01 while values.size < value_count
      values[value_count - 1]
    end
  end,
  "restored_seed" => lambda do
    rand
    generator = Random.new
    lambda do |_step|
      srand(srand + 1)
      generator = Random.new(generator.seed + 1)
      { "srand" => rand(2**60), "Random#seed" => generator.rand(2**60) }
    end
  end,
  "replayed_seed" => lambda do
    generator = Random.new
    ->(_step) { [generator, Random.new(generator.seed)].map { |source| source.rand(2**60) } }
  end,
  "ractor_generator" => lambda do
    ractor = Ractor.new { loop { Ractor.receive.send(rand(2**60)) } }
    draw = ->(_step) { ractor.send(Ractor.current) && { "rand" => Ractor.receive } }
    draw.tap { draw.call(0) }
  end,
  "many_duplicated_generators" => lambda do
    start = read_nanoseconds
    generators = Array.new(13_000) { |index| Random.new(start + index) }
    ->(_step) { generators.map { |generator| generator.dup.rand(2**60) } }
  end,
  "many_equal_seeds" => lambda do
    start = read_nanoseconds
    generators = Array.new(2000) { Random.new(start) }
    ->(_step) { generators.map { |generator| generator.rand(2**60) }.uniq.size }
  end,
  "derived_seed" => lambda do
    generator = Random.new(Random.new(42).rand(2**60))
    ->(_step) { generator.rand(2**60) }
  end,
  "drawing_ractor" => lambda do
    ractor = Ractor.new do
      values = []
      thread = Thread.new { loop { values << Random.bytes(100_000).unpack1("q") } }
      thread.join(0.01) while values.empty?
      Ractor.yield(:has_drawn)
      Ractor.receive
      value_count = values.size + 10
      thread.join(0.01) while values.size < value_count
      values[value_count - 1]
    end
    ractor.take
    ->(_step) { ractor.send(nil).take }
  end,
  # A ractor seeds its generator at its first draw, which follows the snapshot here.
  "waiting_ractor" => lambda do
    ractor = Ractor.new { Ractor.receive && Thread.new { Random.bytes(100_000).unpack1("q") }.value }
    ->(step) { ractor.send(step).take }
  end,
  "thread_generators" => lambda do
    generator = Thread.new { rand && Random.new.tap(&:rand) }.value
    ->(_step) { { "Kernel#rand" => rand(2**60), "Random" => generator.rand(2**60) } }
  end,
  "random" => lambda do
    require "bson"
    generator = Random.new
    seeded = [Random.new(read_nanoseconds), Random.new(SecureRandom.random_number(2**64))]
    seeded += [Random.new_seed << 64 | 3, read_nanoseconds << 64 | 3, Random.new_seed << 400].map { |seed| Random.new(seed) }
    draw = lambda do |_step|
      {
        "BSON::ObjectId" => BSON::ObjectId.new.to_s[8..],
        "Kernel#rand" => rand(2**64).to_s,
        "Array#shuffle" => (1..30).to_a.shuffle.join(","),
        "kept Random" => generator.rand(2**64).to_s,
        "Random from the clock" => seeded[0].rand(2**64).to_s,
        "Random from entropy" => seeded[1].rand(2**64).to_s,
        "Random from entropy and an index" => seeded[2].rand(2**64).to_s,
        "Random from the clock and an index" => seeded[3].rand(2**64).to_s,
        "Random from shifted entropy" => seeded[4].rand(2**64).to_s,
        "SecureRandom.uuid" => SecureRandom.uuid,
        "Random.new" => Random.new.rand(2**64).to_s,
        "OpenSSL::Random" => OpenSSL::Random.random_bytes(16).unpack1("H*"),
        "OpenSSL::PKey::EC" => OpenSSL::PKey::EC.generate("prime256v1").private_key.to_s
      }
    end
    draw.tap { draw.call(0) }
  end
}.freeze

handler = PROGRAMS.fetch(ENV.fetch("_HANDLER")).call
Net::HTTP.start(*ENV.fetch("AWS_LAMBDA_RUNTIME_API").split(":"), read_timeout: nil) do |http|
  loop do
    event = http.get("/2018-06-01/runtime/invocation/next")
    $request_id = event["Lambda-Runtime-Aws-Request-Id"]
    path = "/2018-06-01/runtime/invocation/#{$request_id}/response"
    http.post(path, JSON.generate(handler.call(Integer(event.body))), "Content-Type" => "application/json")
  end
end
