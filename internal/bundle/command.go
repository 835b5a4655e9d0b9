//go:build linux

package bundle

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
)

// memoryMBPerCore is the ratio by which Lambda gives a function 2 to 6 cores.
const memoryMBPerCore = 1769

var (
	// OpenBLAS would start a thread for each core of the building host, and every copy would restore them all.
	// A process that is killed at its timeout cannot flush a buffer.
	pythonVariables = []string{"PYTHONDONTWRITEBYTECODE=1", "OPENBLAS_NUM_THREADS=1", "PYTHONUNBUFFERED=1"}
	// An io_uring cannot be checkpointed.
	nodeVariables = []string{"UV_USE_IO_URING=0"}
)

// Function has the settings that select a command.
type Function struct {
	Runtime, Handler string
	// MemoryMB is the sandbox's memory limit, or 0 if it has none.
	MemoryMB int
	// Port is zero unless the function is an HTTP server, as in Options.IsServer.
	Port uint16
}

// Program is what a sandbox executes. Of two assignments to one variable, the later one applies.
type Program struct {
	Arguments, Environment []string
	WorkingDirectory       string
}

// Command returns the program of a function in a root that Assemble has created. The caller adds the Runtime API's variables
// and the function's own.
func Command(root string, f Function) (Program, error) {
	program, err := selectProgram(root, f)
	if f.Port != 0 { // The preloads recognize a server by the second variable.
		program.Environment = append(program.Environment, fmt.Sprint("PORT=", f.Port), fmt.Sprint("BURST_PORT=", f.Port))
	}
	return program, err
}

func selectProgram(root string, f Function) (program Program, err error) {
	entryPoint, err := parseServerEntryPoint(f.Runtime, f.Handler, f.Port != 0)
	if err != nil {
		return program, err
	}
	image, err := readImageConfig(root)
	if err != nil {
		return program, err
	}
	program = Program{WorkingDirectory: TaskRoot, Environment: listVariables(root, f, image != nil)}
	// A container's HOME is /root unless its image sets another, but a sandbox's is /tmp.
	setsHome := func(assignment string) bool { return strings.HasPrefix(assignment, "HOME=") }
	if image != nil && !slices.ContainsFunc(image.Env, setsHome) && getModeInRoot(root, "/root/.local/lib") != 0 {
		program.Environment = append(program.Environment, "PYTHONUSERBASE=/root/.local")
	}
	if image != nil && f.Runtime == RuntimeProvided && len(image.Entrypoint)+len(image.Cmd) > 0 {
		return getImageProgram(root, f, image, program.Environment)
	}
	program.Environment = append(program.Environment, "LD_LIBRARY_PATH="+TaskRoot+":"+TaskRoot+"/lib:"+layerDirectory+"/lib")
	directory, executable := runtimeDirectory, path.Join(languageDirectory, "bin", interpreterNames[f.Runtime])
	if image != nil {
		directory = imageBootstrapDirectory
		program.Environment = append(appendImageVariables(program.Environment, image), "PATH="+image.getSearchPath()+":"+layerDirectory+"/bin")
		if f.Runtime != RuntimeProvided {
			program.setWorkingDirectory(cmp.Or(strings.TrimSuffix(image.WorkingDirectory, "/"), TaskRoot))
			executable, err = image.findProgram(root, interpreterNames[f.Runtime])
		}
	}
	if program.Arguments = append([]string{executable}, listInterpreterArguments(f, directory)...); entryPoint.runtime == RuntimeProvided {
		program.Arguments = []string{path.Join(TaskRoot, bootstrapName)}
		if inLayer := path.Join(layerDirectory, bootstrapName); getModeInRoot(root, program.Arguments[0]) == 0 && isExecutableInRoot(root, inLayer) {
			program.Arguments[0] = inLayer
		}
		if image != nil && err == nil && getModeInRoot(root, program.Arguments[0]) == 0 {
			err = newInvalidError("the image has no ENTRYPOINT, CMD or %s; give it one, or pass --runtime and --handler", program.Arguments[0])
		}
	}
	return program, err
}

// listInterpreterArguments runs the bootstrap in directory, or the handler of a server.
func listInterpreterArguments(f Function, directory string) []string {
	var options, bootstrap []string
	switch f.Runtime {
	case RuntimePython:
		bootstrap = []string{directory + "/bootstrap.py"}
	case RuntimeNode:
		options, bootstrap = listNodeOptions(f.MemoryMB), append(slices.Clip(nodeBootstrapOptions), directory+"/bootstrap.js")
	case RuntimeJava:
		options, bootstrap = javaOptions, []string{"-cp", path.Join(directory, javaBootstrapName), "burst.Bootstrap"}
	}
	if f.Port != 0 {
		return slices.Concat(options, strings.Fields(f.Handler))
	}
	return slices.Concat(options, bootstrap)
}

// setWorkingDirectory also makes it the task root, in which the bootstraps find the function's code, unless it is the whole root.
func (p *Program) setWorkingDirectory(directory string) {
	p.WorkingDirectory = path.Join("/", directory)
	if p.Environment = append(p.Environment, "PWD="+p.WorkingDirectory); p.WorkingDirectory != "/" {
		p.Environment = append(p.Environment, "LAMBDA_TASK_ROOT="+p.WorkingDirectory)
	}
}

// appendImageVariables puts the image's search paths before those in variables, and lets its other values replace them.
func appendImageVariables(variables []string, image *ImageConfig) []string {
	for _, assignment := range image.Env {
		name, _, isValid := strings.Cut(assignment, "=")
		index := slices.IndexFunc(variables, func(other string) bool { return strings.HasPrefix(other, name+"=") })
		if index >= 0 && slices.Contains([]string{"LD_LIBRARY_PATH", "PYTHONPATH", "NODE_PATH"}, name) {
			assignment += ":" + variables[index][len(name)+1:]
		}
		if isValid && name != "" {
			variables = append(variables, assignment)
		}
	}
	return variables
}

func listVariables(root string, f Function, isImage bool) []string {
	variables := []string{
		"HOME=/tmp",
		"LANG=" + getLocaleName(root),
		"TZ=:UTC",
		"PWD=" + TaskRoot,
		"LAMBDA_TASK_ROOT=" + TaskRoot,
		"LAMBDA_RUNTIME_DIR=" + runtimeDirectory,
		"_HANDLER=" + f.Handler,
	}
	if !isImage {
		variables = append(variables, "PATH="+languageDirectory+"/bin:/usr/local/bin:"+toolDirectory+"/:/bin:/opt/bin", "SSL_CERT_FILE="+certificateFile)
	}
	if f.Runtime != RuntimeProvided && f.Port == 0 { // A server's framework might switch to its adapter for Lambda.
		variables = append(variables, "AWS_EXECUTION_ENV=AWS_Lambda_"+f.Runtime) // the bootstraps of Python and Node.js append the version
	}
	switch f.Runtime {
	case RuntimePython:
		if !isImage { // A conda build would search only its original prefix. Only an image has packages of pip install --user.
			variables = append(variables, "PYTHONTZPATH="+zoneDirectory, "PYTHONNOUSERSITE=1")
		}
		return slices.Concat(variables, pythonVariables, []string{"PYTHONPATH=" + runtimeDirectory})
	case RuntimeNode:
		searchPath := TaskRoot
		if isImage { // AWS's images have its SDK there.
			searchPath += ":" + runtimeDirectory + "/node_modules"
		}
		return slices.Concat(variables, nodeVariables, []string{"NODE_PATH=" + searchPath})
	case RuntimeJava:
		return variables
	}
	// Go would start threads for every core of the building host, and
	// every copy would restore them all.
	variables = append(variables, fmt.Sprintf("GOMAXPROCS=%d", min(max((f.MemoryMB+memoryMBPerCore-1)/memoryMBPerCore, 2), 6)))
	if f.MemoryMB > 0 {
		// Neither collector sees the limit, and each would grow past it instead of collecting.
		// Go's limit is soft and needs a margin, and .NET gets the share that it takes in a container.
		variables = append(variables, fmt.Sprintf("GOMEMLIMIT=%dMiB", f.MemoryMB*4/5), fmt.Sprintf("DOTNET_GCHeapHardLimit=%#x", f.MemoryMB<<20*3/4))
	}
	return variables
}

// AddNodePreload puts the tracking of entropy first in the NODE_OPTIONS of a sandbox's variables, if code of the
// function can run before the bootstrap. A root without Node.js may have no such preload.
func AddNodePreload(root, runtime string, variables map[string]string) {
	preloadPath := runtimeDirectory + "/preload.js"
	if getModeInRoot(root, imageConfigFile) != 0 {
		preloadPath = imageBootstrapDirectory + "/preload.js"
	}
	if getModeInRoot(root, preloadPath) != 0 && (runtime == RuntimeProvided || variables["NODE_OPTIONS"]+variables["AWS_LAMBDA_EXEC_WRAPPER"] != "") {
		variables["NODE_OPTIONS"] = strings.TrimSpace("--require " + preloadPath + " " + variables["NODE_OPTIONS"])
	}
}

// javaOptions are Lambda's collector and compiler, which need few threads. The performance counters would be a shared mapping of a file in /tmp.
var javaOptions = []string{"-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:MaxRAMPercentage=75", "-XX:-UsePerfData", "-Dfile.encoding=UTF-8"}

// Bytecode that the snapshot lacks would be compiled in every copy, so V8 compiles all of it at load. The bootstrap turns that
// off in the other modes, and calls gc before the snapshot.
var nodeBootstrapOptions = []string{"--no-lazy", "--expose-gc"}

func listNodeOptions(memoryMB int) []string {
	// Each thread adds to every restore, and flushed bytecode would be compiled in every copy.
	// The memory reducer would read the whole heap in a copy, whose clock has jumped.
	options := []string{"--v8-pool-size=1", "--no-flush-bytecode", "--no-memory-reducer"}
	if memoryMB > 0 {
		// V8 cannot see the limit and would grow past it instead of collecting.
		semiSpaceMB := min(max(memoryMB/32, 1), 16)
		options = append(options,
			fmt.Sprintf("--max-semi-space-size=%d", semiSpaceMB),
			fmt.Sprintf("--max-old-space-size=%d", max(memoryMB-4*semiSpaceMB, 16)))
	}
	return options
}
