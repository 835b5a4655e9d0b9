package bundle

import (
	"archive/tar"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

const minPythonMinorVersion = 9

// pythonPreload runs before sitecustomize, whatever PYTHONPATH is. A subprocess has another parent.
const pythonPreload = "import os; os.getppid() > 1 or __import__('burst_preload')\n"

// pythonServerPatches also runs in subprocesses, because a worker or the child of a launcher may be the one that serves.
const pythonServerPatches = "import os; 'BURST_PORT' in os.environ and __import__('burst_uvicorn').track_protocols()\n"

// pythonLayerPaths puts the layers before the runtime's own packages, as Lambda does. Its argument is python3.N.
const pythonLayerPaths = "import sys; sys.path[:0] = ['/opt/python/lib/%s/site-packages', '/opt/python']\n"

// pythonServerPaths follows the other lines. A server has no bootstrap that would process the .pth files of its layers.
const pythonServerPaths = "import os; 'BURST_PORT' in os.environ and __import__('burst_paths').process_path_files()\n"

var python = interpreter{
	defaultProgram: "python3",
	installHint:    "for example: apt-get install python3",
	// Without site (-S), a virtual environment reports its base installation.
	probeArguments: []string{"-I", "-S", "-c", `import json, os, sys
print(json.dumps({
    "executable": getattr(sys, "_base_executable", sys.executable),
    "minor_version": sys.version_info[1],
    "library": os.path.dirname(os.__file__),
    "extensions": [p for p in sys.path if p.endswith("lib-dynload")],
}))`},
}

// excludedPythonDirectories are the machine's own packages, tests, and tools
// that need a display or write to the installation.
var excludedPythonDirectories = []string{
	"site-packages", "dist-packages", "test", "tests", "idlelib", "tkinter", "turtledemo", "ensurepip", "lib2to3", "lib-dynload",
}

func (b *rootBuilder) addPython(ctx context.Context, program string) error {
	var installation struct {
		Executable   string   `json:"executable"`
		MinorVersion int      `json:"minor_version"`
		Library      string   `json:"library"`
		Extensions   []string `json:"extensions"`
	}
	if err := python.probe(ctx, program, &installation); err != nil {
		return err
	}
	if installation.MinorVersion < minPythonMinorVersion {
		return newInvalidError("%s is Python 3.%d; install Python 3.%d or later, or name it with --interpreter",
			installation.Executable, installation.MinorVersion, minPythonMinorVersion)
	}
	b.versionedName = fmt.Sprintf("python3.%d", installation.MinorVersion)
	if err := b.addInterpreterExecutable(pythonExecutable, installation.Executable); err != nil {
		return err
	}

	// Python finds its library at ../lib/python3.N or ../lib64/python3.N from its executable.
	libraryName := path.Join(languageDirectory, filepath.Base(filepath.Dir(installation.Library)), filepath.Base(installation.Library))
	files, err := listMachineFiles(installation.Library, isExcludedPythonFile)
	if err != nil {
		return err
	}
	errs := []error{pinBytecode(files), b.root.addTree(libraryName, files)}
	for _, directory := range installation.Extensions {
		errs = append(errs, b.addPythonExtensions(path.Join(libraryName, "lib-dynload"), directory))
	}
	return errors.Join(append(errs,
		b.root.addAlias(languageDirectory+"/bin/python", pythonExecutable),
		b.root.addAlias(toolDirectory+"/python3", pythonExecutable),
		b.addPythonBootstrap(runtimeDirectory, libraryName, false),
	)...)
}

func (b *rootBuilder) addPythonBootstrap(directory, libraryName string, hasLayers bool) error {
	startup := directory + "\n" + pythonPreload + pythonServerPatches
	if hasLayers {
		startup += fmt.Sprintf(pythonLayerPaths, path.Base(libraryName))
	}
	startup += pythonServerPaths
	return errors.Join(
		b.addBootstrapFiles(directory, ".py"),
		b.root.add(path.Join(libraryName, "site-packages/burst.pth"), newContentEntry([]byte(startup))),
		b.root.add(path.Join(libraryName, "dist-packages/burst.pth"), newContentEntry([]byte(startup))), // Debian's name
	)
}

func isExcludedPythonFile(name string) bool {
	base := path.Base(name)
	return slices.Contains(excludedPythonDirectories, base) ||
		strings.HasPrefix(name, "config-") || // static library and build files
		strings.Contains(base, ".opt-") || // bytecode for -O and -OO
		strings.HasSuffix(base, ".exe") ||
		strings.HasPrefix(base, "sitecustomize.") // the machine's own start-up hook
}

func (b *rootBuilder) addPythonExtensions(name, directory string) error {
	extensions, err := listMachineFiles(directory, func(base string) bool {
		return !strings.HasSuffix(base, ".so") || strings.Contains(base, "test") || strings.Contains(base, "xx") || strings.HasPrefix(base, "_tkinter.")
	})
	errs := []error{err, b.root.add(name, directoryEntry)}
	for base := range extensions.listSorted {
		errs = append(errs, b.libraries.addMachineProgram(path.Join(name, base), filepath.Join(directory, base)))
	}
	return errors.Join(errs...)
}

// The header of a bytecode file (PEP 552) is a magic number, flags, and either
// the source's modification time and size or its hash.
const (
	bytecodeHeaderBytes   = 16
	bytecodeFlagHashBased = 1
)

// pinBytecode keeps cached bytecode usable although a bundle has no modification
// times. A file that matches its source now is marked as one that Python does
// not check; any other timestamp-based file is dropped.
func pinBytecode(files tree) error {
	for name, file := range files {
		cacheDirectory := path.Dir(name)
		if file.kind != tar.TypeReg || path.Ext(name) != ".pyc" || path.Base(cacheDirectory) != "__pycache__" || file.size < bytecodeHeaderBytes {
			continue
		}
		header, err := file.readPrefix(bytecodeHeaderBytes)
		if err != nil {
			return fmt.Errorf("read bytecode %q: %w", name, err)
		}
		order := binary.LittleEndian
		if order.Uint32(header[4:])&bytecodeFlagHashBased != 0 {
			continue
		}
		module, _, _ := strings.Cut(path.Base(name), ".")
		source := files[path.Join(cacheDirectory, "..", module+".py")]
		if order.Uint32(header[8:]) != uint32(source.modifiedAt.Unix()) || order.Uint32(header[12:]) != uint32(source.size) {
			delete(files, name)
			continue
		}
		order.PutUint32(header[4:], bytecodeFlagHashBased)
		clear(header[8:])
		files[name] = file.withPrefix(header, file.size)
	}
	return nil
}
