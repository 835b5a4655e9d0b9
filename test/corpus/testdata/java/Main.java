import java.net.HttpURLConnection;
import java.net.URI;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Security;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;

/** The Java programs of the corpus. _HANDLER selects one. */
public final class Main {
  /** Returns the result of one step as JSON. */
  interface Handler {
    Object handle(int step) throws Exception;
  }

  static Handler newGarbageCollection() {
    var rows = new HashMap<Integer, long[]>();
    return step -> {
      for (int index = 0; index < 500_000; index++) {
        rows.put(index * (step + 1) % 50_021, new long[] {index, step});
      }
      System.gc();
      return rows.values().stream().mapToLong(Arrays::hashCode).sum();
    };
  }

  static Handler newThreads() {
    var pool = Executors.newFixedThreadPool(4);
    return step -> {
      var sums = new ArrayList<Future<Long>>();
      for (int task = 1; task <= 16; task++) {
        long modulus = 97 * task + step;
        sums.add(pool.submit(() -> LongStream.range(0, 200_000).map(value -> value * value % modulus).sum()));
      }
      long total = 0;
      for (var sum : sums) {
        total += sum.get();
      }
      return total;
    };
  }

  /** The JVM detects a null reference and a stack overflow by SIGSEGV. */
  static Handler newFaults() {
    return step -> {
      int faultCount = 0;
      for (int index = 0; index < 100_000; index++) {
        String text = index % (1000 + step) == 0 ? null : "text";
        try {
          text.length();
        } catch (NullPointerException expected) {
          faultCount++;
        }
      }
      try {
        return recurse(step);
      } catch (StackOverflowError expected) {
        return faultCount;
      }
    };
  }

  static int recurse(int depth) {
    return recurse(depth + 1) + 1;
  }

  static Handler newRandom() throws Exception {
    var secure = new SecureRandom();
    var keys = KeyPairGenerator.getInstance("RSA");
    keys.initialize(512);
    var draws = new HashMap<String, Callable<Object>>();
    draws.put("UUID", UUID::randomUUID);
    draws.put("SecureRandom", secure::nextLong);
    draws.put("new Random", () -> new Random().nextLong());
    draws.put("Math.random", Math::random);
    draws.put("StrictMath.random", StrictMath::random);
    draws.put("kept SplittableRandom", new SplittableRandom()::nextLong);
    draws.put("new SplittableRandom", () -> new SplittableRandom().nextLong());
    draws.put("kept Random", new Random()::nextLong);
    draws.put("Random from the clock", new Random(System.currentTimeMillis())::nextLong);
    Callable<Object> drawLocal = () -> ThreadLocalRandom.current().nextLong();
    var pool = Executors.newSingleThreadExecutor();
    draws.put("ThreadLocalRandom", drawLocal);
    draws.put("ThreadLocalRandom of a kept thread", () -> pool.submit(drawLocal).get());
    draws.put("ThreadLocalRandom of a new thread", () -> Executors.newSingleThreadExecutor().submit(drawLocal).get());
    draws.put("KeyPairGenerator", () -> HexFormat.of().formatHex(keys.generateKeyPair().getPublic().getEncoded()));
    draws.put("SHA1PRNG", SecureRandom.getInstance("SHA1PRNG")::nextLong);
    for (var mechanism : List.of("Hash_DRBG", "Hash_DRBG,SHA-512", "HMAC_DRBG", "CTR_DRBG")) {
      Security.setProperty("securerandom.drbg.config", mechanism);
      draws.put(mechanism, SecureRandom.getInstance("DRBG")::nextLong);
    }
    return step -> {
      var fields = new StringJoiner(",", "{", "}");
      for (var draw : draws.entrySet()) {
        fields.add("\"%s\": \"%s\"".formatted(draw.getKey(), draw.getValue().call()));
      }
      System.gc(); // leaves unreachable copies of the generators
      return fields;
    };
  }

  static Handler newConstantSeeds() {
    var generator = new Random(42);
    var splittable = new SplittableRandom(42);
    var others = List.of(generator, new Random(12345), new Random(-7), new Random(20240131), new Random(1L << 50), new Random("name".hashCode()), new Random(4321) {});
    var largeSplittable = new SplittableRandom(0x123456789abcdefL);
    others.forEach(other -> other.doubles(10_000).sum());
    return step -> others.stream().mapToInt(Random::nextInt).sum() ^ Double.hashCode(generator.nextGaussian()) ^ splittable.nextInt() ^ largeSplittable.nextInt();
  }

  /** The call during initialization leaves the second value of a pair. */
  static Handler newGaussian() {
    var generator = new Random();
    var secure = new SecureRandom();
    return step -> "{\"Random\": %s, \"SecureRandom\": %s}".formatted(generator.nextGaussian(), secure.nextGaussian());
  }

  static final class CountingRandom extends Random {
    final AtomicLong counter = new AtomicLong(1_000_000);
  }

  static Handler newSubclass() {
    var anonymous = new Random() {};
    var counting = new CountingRandom();
    return step -> counting.counter.get() != 1_000_000 ? "{\"changed counter\": 0}"
        : "{\"anonymous\": %d, \"counting\": %d}".formatted(anonymous.nextLong(), counting.nextLong());
  }

  static Handler newEqualSeeds() {
    long seed = System.nanoTime();
    var generators = List.of(new Random(seed), new Random(seed), new Random(seed + 1));
    return step -> generators.stream().map(Random::nextLong).toList();
  }

  static Handler newManyEqualSeeds() {
    long seed = System.nanoTime();
    var generators = LongStream.range(0, 2000).mapToObj(index -> new Random(seed)).toList();
    return step -> generators.stream().map(Random::nextLong).distinct().count();
  }

  static Handler newDerivedSeed() {
    var generator = new Random(new Random(42).nextLong());
    return step -> generator.nextLong();
  }

  static Handler newEnvironmentSeed() {
    long value = Long.parseLong(System.getenv("VALUE"));
    List<RandomGenerator> generators = List.of(new Random(value), new SplittableRandom(value));
    return step -> generators.stream().map(RandomGenerator::nextLong).toList();
  }

  static Handler newAlgorithms() {
    return step -> "{\"default\": %d, \"Xoshiro\": %d}".formatted(RandomGenerator.getDefault().nextLong(), RandomGenerator.of("Xoshiro256PlusPlus").nextLong());
  }

  static Handler newManyGenerators() {
    var generators = LongStream.range(0, 30_000).mapToObj(index -> new Random()).toList();
    return step -> generators.size();
  }

  /** The generator is seeded for a key that only a handler derives. */
  static Handler newKeyDerivation() throws Exception {
    var generator = SecureRandom.getInstance("SHA1PRNG");
    generator.setSeed("password".getBytes());
    return step -> step == 9 ? 0 : generator.nextLong();
  }

  static Handler newDerivationAfterUse(String password) throws Exception {
    var generator = SecureRandom.getInstance("SHA1PRNG");
    generator.setSeed(password.getBytes());
    return step -> generator.nextLong();
  }

  static Handler newDerivationBesideRandom() throws Exception {
    var derivation = newDerivationAfterUse("password");
    var generator = new Random();
    return step -> step == 9 ? derivation.handle(step) : List.of(derivation.handle(step), generator.nextLong());
  }

  /** TLS makes the only read of the device, which seeds every later generator of that algorithm. */
  static Handler newKeyAfterSeeding(SecureRandom generator) throws Exception {
    SSLContext.getInstance("TLS").init(null, new javax.net.ssl.TrustManager[0], generator);
    return keepValue(generator.nextLong());
  }

  static byte[] garbage;

  static void allocateUntilCollection() {
    for (var canary = new java.lang.ref.WeakReference<>(new Object()); !canary.refersTo(null); ) {
      garbage = new byte[1000];
    }
  }

  /** The old copy of the generator, in a survivor space, keeps its first state. */
  static Handler newValueAfterCollections() {
    var generator = new Random();
    allocateUntilCollection();
    allocateUntilCollection();
    return keepValue(generator.nextLong());
  }

  /** The old copy of the generator behind TLS refers to an address of eden, which is then filled with arrays of its length. */
  static Handler newArraysAfterTls() throws Exception {
    for (int round = 0; round < 2; round++) {
      for (int draw = 0; draw < 6; draw++) {
        SSLContext.getInstance("TLS").init(null, new javax.net.ssl.TrustManager[0], null);
      }
      allocateUntilCollection();
    }
    var arrays = new byte[200_000][20];
    return step -> Arrays.deepHashCode(arrays);
  }

  static Handler newProcessHandle() {
    var current = ProcessHandle.current();
    return step -> {
      if (step == 9) {
        return 0;
      }
      var child = new ProcessBuilder(System.getProperty("java.home") + "/bin/java", "-cp", System.getProperty("java.class.path"), "Main", "wait").start();
      var checks = List.of(current.isAlive(), current.descendants().anyMatch(child.toHandle()::equals), current.children().count() == 1);
      child.destroyForcibly().waitFor();
      return checks;
    };
  }

  static Handler keepValue(Object value) {
    return step -> "\"" + value + "\"";
  }

  static Handler newTlsContext() throws Exception {
    SSLContext.getDefault();
    return step -> new SecureRandom().getAlgorithm().length();
  }

  static Handler newUnusedRandoms() {
    var generator = new java.util.Random();
    var threadLocal = java.util.concurrent.ThreadLocalRandom.current();
    return step -> step == 9 ? 0 : "[" + generator.nextLong() + ", " + threadLocal.nextLong() + "]";
  }

  // SSLContext draws 4 bytes, and NativePRNG keeps the rest of its read.
  static Handler newKeyAfterTls() throws Exception {
    var generator = new SecureRandom();
    SSLContext.getInstance("TLS").init(null, new javax.net.ssl.TrustManager[0], null);
    return keepValue(generator.nextLong());
  }

  static HttpURLConnection open(String path) throws Exception {
    var prefix = "http://" + System.getenv("AWS_LAMBDA_RUNTIME_API") + "/2018-06-01/runtime/invocation/";
    return (HttpURLConnection) URI.create(prefix + path).toURL().openConnection();
  }

  public static void main(String[] arguments) throws Exception {
    if (List.of(arguments).contains("wait")) {
      Thread.sleep(Long.MAX_VALUE);
    }
    Handler handler =
        switch (System.getenv("_HANDLER")) {
          case "garbage_collection" -> newGarbageCollection();
          case "threads" -> newThreads();
          case "faults" -> newFaults();
          case "random" -> newRandom();
          case "constant_seeds" -> newConstantSeeds();
          case "gaussian" -> newGaussian();
          case "equal_seeds" -> newEqualSeeds();
          case "many_equal_seeds" -> newManyEqualSeeds();
          case "derived_seed" -> newDerivedSeed();
          case "environment_seed" -> newEnvironmentSeed();
          case "algorithms" -> newAlgorithms();
          case "many_generators" -> newManyGenerators();
          case "subclass" -> newSubclass();
          case "key_derivation" -> newKeyDerivation();
          case "derivation_after_use" -> newDerivationAfterUse("password");
          case "derivation_from_clock" -> newDerivationAfterUse("" + System.nanoTime());
          case "key_after_sha1_seeding" -> newKeyAfterSeeding(SecureRandom.getInstance("SHA1PRNG"));
          case "key_after_drbg_seeding" -> newKeyAfterSeeding(SecureRandom.getInstance("DRBG"));
          case "key_after_other_device" -> newKeyAfterSeeding(SecureRandom.getInstance("NativePRNGNonBlocking"));
          case "arrays_after_tls" -> newArraysAfterTls();
          case "value_after_collections" -> newValueAfterCollections();
          case "process_handle" -> newProcessHandle();
          case "derivation_beside_random" -> newDerivationBesideRandom();
          case "instance_id" -> keepValue(UUID.randomUUID());
          case "key" -> keepValue(new SecureRandom().nextLong());
          case "key_after_tls" -> newKeyAfterTls();
          case "used_random" -> keepValue(new java.util.Random().nextLong());
          case "used_thread_local" -> keepValue(java.util.concurrent.ThreadLocalRandom.current().nextLong());
          case "used_splittable" -> keepValue(new java.util.SplittableRandom().nextLong());
          case "unused_randoms" -> newUnusedRandoms();
          case "tls_context" -> newTlsContext();
          case "cpu_count" -> step -> Runtime.getRuntime().availableProcessors();
          case "heap_limit" -> step -> Runtime.getRuntime().maxMemory();
          default -> throw new IllegalArgumentException("unknown _HANDLER");
        };
    handler.handle(9);
    while (true) {
      var event = open("next");
      int step = Integer.parseInt(new String(event.getInputStream().readAllBytes()));
      var response = open(event.getHeaderField("Lambda-Runtime-Aws-Request-Id") + "/response");
      response.setDoOutput(true);
      response.getOutputStream().write(handler.handle(step).toString().getBytes());
      response.getInputStream().readAllBytes();
    }
  }
}
