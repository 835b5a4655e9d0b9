// The .NET programs of the corpus. _HANDLER selects one.

using System.Collections.Concurrent;
using System.Diagnostics;
using System.Net;
using System.Net.Sockets;
using System.Security.Cryptography;
using System.Text;
using System.Text.Json;

if (Environment.GetEnvironmentVariable("_HANDLER") == "subclass_without_thread_pool")
{
    ServeWithoutThreadPool(new DerivedRandom(0x1122_3300 + (int)(DateTime.UtcNow.Ticks % 1_000_000_000)));
}

var id = "";
Func<int, object> handler = Environment.GetEnvironmentVariable("_HANDLER") switch
{
    "garbage_collection" => NewGarbageCollection(),
    "threads" => SumOnThreadPool,
    "random" => NewDraw(),
    "clock_seed" => NewVariableSeeds(),
    "equal_seeds" => NewEqualSeeds(),
    "unused_subclass" => NewUnusedSubclasses(),
    "small_equal_seeds" => NewSmallEqualSeeds(),
    "many_equal_seeds" => NewManyEqualSeeds(),
    "trace_ids" => NewTraceIds(),
    "constant_seeds" => NewConstantSeeds(),
    "large_objects" => AllocateLargeObjects,
    "heap_limit" => _ => GC.GetGCMemoryInfo().TotalAvailableMemoryBytes,
    "request_id" => _ => id,
    "instance_id" => KeepValue(Guid.NewGuid()),
    "shared_value" => KeepValue(Random.Shared.NextInt64()),
    "collected_generator" => KeepAfterCollection(new Random().NextInt64()),
    "unused_generator" => DrawAfterInitialization(new Random()),
    "key" => KeepValue(RandomNumberGenerator.GetHexString(32)),
    "timers" => NewTimers(),
    var name => throw new ArgumentException($"unknown _HANDLER {name}"),
};
handler(9);

// The requests, their timeout and the handling of errors are as in AWS's client, Amazon.Lambda.RuntimeSupport.
var baseUrl = $"http://{Environment.GetEnvironmentVariable("AWS_LAMBDA_RUNTIME_API")}/2018-06-01/runtime";
using var client = new HttpClient { Timeout = TimeSpan.Parse(Environment.GetEnvironmentVariable("POLL_TIMEOUT") ?? "12:00:00") };
client.DefaultRequestHeaders.Add("User-Agent", Environment.GetEnvironmentVariable("USER_AGENT") ?? "aws-lambda-dotnet/10");
if (Environment.GetEnvironmentVariable("AWS_LAMBDA_INITIALIZATION_TYPE") == "snap-start")
{
    try
    {
        using var restored = await client.GetAsync($"{baseUrl}/restore/next");
    }
    catch (Exception error)
    {
        var report = new StringContent(JsonSerializer.Serialize(new { errorType = error.GetType().Name, errorMessage = error.Message }));
        report.Headers.Add("Lambda-Runtime-Function-Error-Type", "Runtime.BeforeSnapshotError");
        using var reply = await client.PostAsync($"{baseUrl}/init/error", report);
        return;
    }
}
while (true)
{
    using var invocation = await client.GetAsync($"{baseUrl}/invocation/next");
    id = invocation.Headers.GetValues("Lambda-Runtime-Aws-Request-Id").Single();
    var result = handler(int.Parse(await invocation.Content.ReadAsStringAsync()));
    using var reply = await client.PostAsync($"{baseUrl}/invocation/{id}/response", new StringContent(JsonSerializer.Serialize(result)));
    reply.EnsureSuccessStatusCode();
}

// HttpClient starts the thread pool, which creates a generator without a seed. A blocking socket does not.
static void ServeWithoutThreadPool(Random generator)
{
    using var socket = new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp);
    socket.Connect(IPEndPoint.Parse(Environment.GetEnvironmentVariable("AWS_LAMBDA_RUNTIME_API")!));
    using var reader = new StreamReader(new NetworkStream(socket));
    Dictionary<string, string> SendRequest(string method, string path, string body)
    {
        socket.Send(Encoding.ASCII.GetBytes($"{method} /2018-06-01/runtime/invocation/{path} HTTP/1.1\r\nHost: runtime\r\nContent-Length: {body.Length}\r\n\r\n{body}"));
        var headers = new Dictionary<string, string>(StringComparer.OrdinalIgnoreCase);
        reader.ReadLine();
        while (reader.ReadLine()!.Split(": ", 2) is [var name, var value])
        {
            headers[name] = value;
        }
        reader.ReadBlock(new char[int.Parse(headers["Content-Length"])]);
        return headers;
    }
    while (true)
    {
        var requestId = SendRequest("GET", "next", "")["Lambda-Runtime-Aws-Request-Id"];
        SendRequest("POST", $"{requestId}/response", generator.NextInt64().ToString());
    }
}

static Func<int, object> KeepValue(object value) => _ => value;

static Func<int, object> KeepAfterCollection(object value)
{
    GC.Collect(2, GCCollectionMode.Forced, blocking: true, compacting: true);
    return _ => value;
}

static Func<int, object> DrawAfterInitialization(Random generator) => step => step == 9 ? 0 : generator.NextInt64();

static Func<int, object> NewEqualSeeds()
{
    var seed = (int)(DateTime.UtcNow.Ticks % 1_000_000_000);
    Random[] generators = [new(seed), new(seed), new(seed + 1)];
    return _ => generators.Select(generator => generator.NextInt64()).ToArray();
}

static Func<int, object> NewManyEqualSeeds()
{
    var seed = (int)(DateTime.UtcNow.Ticks % 1_000_000_000);
    var generators = Enumerable.Range(0, 2000).Select(_ => new Random(seed)).ToArray();
    return _ => generators.Select(generator => generator.NextInt64()).Distinct().Count();
}

// Step 9, which initialization runs, draws nothing.
static Func<int, object> NewUnusedSubclasses()
{
    var seed = 0x1122_3300 + (int)(DateTime.UtcNow.Ticks % 1_000_000_000);
    Random[] generators = [new DerivedRandom(seed), new DerivedRandom(seed), new DerivedRandom(), new DerivedRandom(-1_900_000_000)];
    GC.Collect();
    return step => generators.Take(step == 9 ? 0 : 4).Select(generator => generator.NextInt64()).ToArray();
}

// The seed has 2 distinct nonzero bytes, and is no integer literal.
static Func<int, object> NewSmallEqualSeeds()
{
    var seed = int.Parse("D3A7", System.Globalization.NumberStyles.HexNumber);
    Random[] generators = [new DerivedRandom(seed), new DerivedRandom(seed)];
    GC.Collect();
    return step => generators.Take(step == 9 ? 0 : 2).Select(generator => generator.NextInt64()).ToArray();
}

// The handler returns the hours since initialization. With step 1 it first waits for timers as long as the client's timeout.
static Func<int, object> NewTimers()
{
    var stopwatch = Stopwatch.StartNew();
    var source = new CancellationTokenSource(TimeSpan.FromHours(12));
    var delay = Task.Delay(TimeSpan.FromHours(12));
    Thread.Sleep(50); // several ticks of the timers' clock
    return step =>
    {
        if (step == 1)
        {
            source.Token.WaitHandle.WaitOne();
            delay.Wait();
        }
        return (int)stopwatch.Elapsed.TotalHours;
    };
}

// A collection suspends the other threads with membarrier.
static Func<int, object> NewGarbageCollection()
{
    var rows = new Dictionary<int, string>();
    return step =>
    {
        for (var index = 0; index < 500_000; index++)
        {
            rows[index * (step + 1) % 50_021] = $"{index}/{step}";
        }
        GC.Collect();
        return rows.Values.Sum(row => row.Length);
    };
}

static Func<int, object> NewConstantSeeds()
{
    Random[] generators = [new(42), new(12345), new(-20240131), new(int.MaxValue), new DerivedRandom(1_900_000_000), new(7)];
    generators[1].NextBytes(new byte[10_000]);
    return step => generators.Take(step == 9 ? 5 : 6).Select(generator => generator.Next()).ToArray();
}

static Func<int, object> NewVariableSeeds()
{
    Random clock = new((int)Stopwatch.GetTimestamp()), derived = new DerivedRandom();
    return _ => new { Clock = clock.NextDouble(), Derived = derived.NextDouble() };
}

// Each thread has its own generator, so one thread makes every draw.
static Func<int, object> NewTraceIds()
{
    BlockingCollection<object> requests = new(), replies = new();
    new Thread(() =>
    {
        foreach (var _ in requests.GetConsumingEnumerable())
        {
            using var activity = new Activity("request").Start();
            replies.Add(new { Trace = activity.TraceId.ToString(), Span = activity.SpanId.ToString() });
        }
    }).Start();
    return step =>
    {
        requests.Add(step);
        return replies.Take();
    };
}

// Keeps 100 MB, and replaces it 10 times.
static object AllocateLargeObjects(int step)
{
    var blocks = new byte[100][];
    for (var index = 0; index < 1000; index++)
    {
        blocks[index % blocks.Length] = new byte[1_000_000];
        Array.Fill(blocks[index % blocks.Length], (byte)step);
    }
    return blocks.Sum(block => block[^1]);
}

static object SumOnThreadPool(int step) =>
    Task.WhenAll(Enumerable.Range(1, 16).Select(task => Task.Run(async () =>
    {
        await Task.Delay(1);
        return Enumerable.Range(0, 200_000).Sum(value => (long)value * value % (97 * task + step));
    }))).Result.Sum();

static Func<int, object> NewDraw()
{
    var generator = new Random();
    return _ => Draw(generator);
}

static object Draw(Random generator)
{
    using var key = ECDsa.Create(ECCurve.NamedCurves.nistP256);
    return new Dictionary<string, string>
    {
        ["Guid"] = Guid.NewGuid().ToString(),
        ["kept Random"] = generator.NextInt64().ToString(),
        ["Random.Shared"] = Random.Shared.NextInt64().ToString(),
        ["new Random"] = new Random().NextInt64().ToString(),
        ["RandomNumberGenerator"] = RandomNumberGenerator.GetHexString(32),
        ["ECDsa"] = Convert.ToHexString(key.ExportSubjectPublicKeyInfo()),
    };
}

sealed class DerivedRandom : Random
{
    public DerivedRandom() { }

    public DerivedRandom(int seed) : base(seed) { }
}
