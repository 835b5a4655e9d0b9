# Showing a sandbox its memory limit

## Problem

A JVM took a quarter of the host's memory as its heap limit, and was killed at `--memory` instead of collecting. Runtimes
look for a cgroup, which a sandbox cannot see and may not have, and then ask `sysinfo` or `/proc/meminfo`.

## Options

`JAVA_TOOL_OPTIONS` fixes one runtime and prints a line at each start. Changing the two sources fixes every reader.

- `sysinfo` goes to the host through the seccomp filter. Programs rarely call it.
- A file in the snapshot is mounted over `/proc/meminfo`. That is one more mount in each start: 29 to 33 µs of CPU in a
  microbenchmark on a loaded 32-core virtual machine, under the kernel's mount lock. `BenchmarkRestoreLatency` could not
  resolve it: p50 5.0, 5.2 and 8.6 ms without, and 5.2, 5.2 and 5.8 ms with. Mounting it only at the boot would save that,
  but `os.totalmem()` would then differ between initialization and a handler.

The file is static, so all memory looks free. That was not enough for .NET, which collects according to free memory: a
program with 100 MB live was killed at 200 MB. It gets `DOTNET_GCHeapHardLimit` at 75%, as in a container.

Go reads neither source and gets `GOMEMLIMIT`. At 90%, a program with 120 MB live and a limit of 220 MB was killed in 1 of
48 runs on two overloaded cores. The pacer lets the heap pass its goal by 10%, so the value is 80%, with 0 of 48.
That bound [proved wrong](bugs/go-heap-passes-its-soft-limit.md).
