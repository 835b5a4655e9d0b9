// The .NET programs of the corpus. _HANDLER selects one.

using System.Security.Cryptography;
using System.Text.Json;

Func<int, object> handler = Environment.GetEnvironmentVariable("_HANDLER") switch
{
    "garbage_collection" => NewGarbageCollection(),
    "threads" => SumOnThreadPool,
    "random" => NewDraw(),
    "clock_seed" => NewSeeded(Environment.TickCount),
    "constant_seeds" => NewSeeded(42),
    "large_objects" => AllocateLargeObjects,
    "heap_limit" => _ => GC.GetGCMemoryInfo().TotalAvailableMemoryBytes,
    var name => throw new ArgumentException($"unknown _HANDLER {name}"),
};
handler(9);

using var client = new HttpClient
{
    BaseAddress = new Uri($"http://{Environment.GetEnvironmentVariable("AWS_LAMBDA_RUNTIME_API")}/2018-06-01/runtime/invocation/"),
    Timeout = Timeout.InfiniteTimeSpan,
};
while (true)
{
    using var invocation = await client.GetAsync("next");
    var id = invocation.Headers.GetValues("Lambda-Runtime-Aws-Request-Id").Single();
    var result = handler(int.Parse(await invocation.Content.ReadAsStringAsync()));
    using var reply = await client.PostAsync($"{id}/response", new StringContent(JsonSerializer.Serialize(result)));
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

static Func<int, object> NewSeeded(int seed)
{
    var generator = new Random(seed);
    return _ => generator.Next();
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
