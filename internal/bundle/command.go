package bundle

import (
	"fmt"
	"os"
	"strings"
)

const (
	pythonExecutable = languageDirectory + "/bin/python3"
	nodeExecutable   = languageDirectory + "/bin/node"
	bootstrapName    = "bootstrap"

	// memoryMBPerCore is the ratio by which Lambda gives a function 2 to 6 cores.
	memoryMBPerCore = 1769
)

// Command returns what a sandbox executes in the extracted root, with TaskRoot
// as its working directory. The caller adds the Runtime API's variables and the
// function's own. memoryMB is the sandbox's memory limit, or 0 if it has none.
func Command(root, runtime, handler string, memoryMB int) (argv, env []string, err error) {
	if _, err := parseEntryPoint(runtime, handler); err != nil {
		return nil, nil, err
	}
	env = []string{
		"PATH=" + languageDirectory + "/bin:/usr/local/bin:" + toolDirectory + "/:/bin:/opt/bin",
		"LD_LIBRARY_PATH=" + TaskRoot + ":" + TaskRoot + "/lib",
		"HOME=/tmp",
		"LANG=" + getLocaleName(root),
		"TZ=:UTC",
		"PWD=" + TaskRoot,
		"SSL_CERT_FILE=" + certificateFile,
		"LAMBDA_TASK_ROOT=" + TaskRoot,
		"LAMBDA_RUNTIME_DIR=" + runtimeDirectory,
		"_HANDLER=" + handler,
	}
	if runtime != RuntimeProvided {
		env = append(env, "AWS_EXECUTION_ENV=AWS_Lambda_"+runtime) // the bootstrap appends the version
	}
	switch runtime {
	case RuntimePython:
		// OpenBLAS would start a thread for each core of the building host,
		// and every copy would restore them all.
		env = append(env, "PYTHONPATH="+runtimeDirectory, "PYTHONDONTWRITEBYTECODE=1", "PYTHONNOUSERSITE=1", "OPENBLAS_NUM_THREADS=1")
		// A process that is killed at its timeout cannot flush a buffer.
		env = append(env, "PYTHONUNBUFFERED=1")
		// A conda build would search only its original prefix.
		env = append(env, "PYTHONTZPATH="+zoneDirectory)
		return []string{pythonExecutable, runtimeDirectory + "/bootstrap.py"}, env, nil
	case RuntimeNode:
		// An io_uring cannot be checkpointed.
		env = append(env, "NODE_PATH="+TaskRoot, "UV_USE_IO_URING=0")
		return getNodeArguments(memoryMB), env, nil
	default:
		// Go would start threads for every core of the building host, and
		// every copy would restore them all.
		env = append(env, fmt.Sprintf("GOMAXPROCS=%d", min(max((memoryMB+memoryMBPerCore-1)/memoryMBPerCore, 2), 6)))
		if memoryMB > 0 {
			// Neither collector sees the limit, and each would grow past it instead of collecting.
			// Go's limit is soft and needs a margin, and .NET gets the share that it takes in a container.
			env = append(env, fmt.Sprintf("GOMEMLIMIT=%dMiB", memoryMB*4/5), fmt.Sprintf("DOTNET_GCHeapHardLimit=%#x", memoryMB<<20*3/4))
		}
		return []string{TaskRoot + "/" + bootstrapName}, env, nil
	}
}

// AddNodePreload puts the tracking of entropy first in the NODE_OPTIONS of a sandbox's variables, if code of the
// function can run before the bootstrap. The root of an older release has no such preload.
func AddNodePreload(root, runtime string, variables map[string]string) {
	const preloadPath = runtimeDirectory + "/preload.js"
	_, err := os.Lstat(root + preloadPath)
	if err == nil && (runtime == RuntimeProvided || variables["NODE_OPTIONS"]+variables["AWS_LAMBDA_EXEC_WRAPPER"] != "") {
		variables["NODE_OPTIONS"] = strings.TrimSpace("--require " + preloadPath + " " + variables["NODE_OPTIONS"])
	}
}

func getNodeArguments(memoryMB int) []string {
	// Each thread adds to every restore. Bytecode that the snapshot lacks would
	// be compiled in every copy, so V8 compiles all of it at load and keeps it.
	// The memory reducer would read the whole heap in a copy, whose clock has jumped.
	// The bootstrap calls gc before the snapshot.
	argv := []string{nodeExecutable, "--v8-pool-size=1", "--no-lazy", "--no-flush-bytecode", "--no-memory-reducer", "--expose-gc"}
	if memoryMB > 0 {
		// V8 cannot see the limit and would grow past it instead of collecting.
		semiSpaceMB := min(max(memoryMB/32, 1), 16)
		argv = append(argv,
			fmt.Sprintf("--max-semi-space-size=%d", semiSpaceMB),
			fmt.Sprintf("--max-old-space-size=%d", max(memoryMB-4*semiSpaceMB, 16)))
	}
	return append(argv, runtimeDirectory+"/bootstrap.js")
}
