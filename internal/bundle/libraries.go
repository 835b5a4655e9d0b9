package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

var defaultLibraryDirectories = []string{
	"/lib/x86_64-linux-gnu", "/usr/lib/x86_64-linux-gnu", "/lib64", "/usr/lib64", "/lib", "/usr/lib",
}

// runtimeLoadedLibraries are opened by name: by glibc for thread cancellation
// and name lookup, and by ctypes and addons that were linked before glibc 2.34.
var runtimeLoadedLibraries = []string{
	"libgcc_s.so.1", "libnss_files.so.2", "libm.so.6", "libdl.so.2", "libpthread.so.0", "librt.so.1",
}

// libraryResolver copies the shared libraries that programs need from this
// machine into libraryDirectory. It reads ELF headers and executes nothing. A
// library that it cannot find is left out: the dynamic linker names it during
// the deploy if the function loads it, and many are optional.
type libraryResolver struct {
	root        tree
	directories []string
	// visited has each library name that was looked up, and whether a program's
	// own search path supplied it.
	visited map[string]bool
	// interpreterPath is the interpreter's own search path, such as a conda environment's lib.
	interpreterPath []string
	// sources has the resolved path on this machine of each library that was added as a file.
	sources map[string]string
}

func newLibraryResolver(root tree) *libraryResolver {
	directories := filepath.SplitList(os.Getenv("LD_LIBRARY_PATH"))
	configurations, _ := filepath.Glob("/etc/ld.so.conf.d/*.conf") // the pattern is valid
	for _, configuration := range append(configurations, "/etc/ld.so.conf") {
		content, _ := os.ReadFile(configuration) // optional
		for line := range strings.Lines(string(content)) {
			if strings.HasPrefix(line, "/") {
				directories = append(directories, strings.TrimSpace(line))
			}
		}
	}
	return &libraryResolver{root: root, directories: append(directories, defaultLibraryDirectories...), visited: map[string]bool{}, sources: map[string]string{}}
}

// addMachineProgram adds the executable or library at filePath, stripped, as
// name, together with everything that it needs.
func (r *libraryResolver) addMachineProgram(name, filePath string) error {
	filePath, err := filepath.EvalSymlinks(filePath)
	if err != nil {
		return err
	}
	info, err := os.Stat(filePath)
	if err != nil {
		return err
	}
	file := newFileEntry(filePath, info)
	parsed, err := readProgram(file)
	if err != nil {
		return fmt.Errorf("read %s: %w", filePath, err)
	}
	if err := r.root.add(name, parsed.strip(file)); err != nil {
		return err
	}
	origin := strings.NewReplacer("$ORIGIN", filepath.Dir(filePath), "${ORIGIN}", filepath.Dir(filePath))
	for index, directory := range parsed.searchPath {
		parsed.searchPath[index] = origin.Replace(directory)
	}
	if name == pythonExecutable || name == nodeExecutable || name == javaExecutable {
		r.interpreterPath = parsed.searchPath
	}
	if strings.HasPrefix(path.Base(name), "libcrypto.so") {
		if err := r.addOpenSSLModules(filepath.Dir(filePath)); err != nil {
			return err
		}
	}
	return r.addNeeds(parsed)
}

// addOpenSSLModules keeps the machine's path, which is compiled into libcrypto.
// The cryptography package, for one, loads the legacy module at import.
func (r *libraryResolver) addOpenSSLModules(libcryptoDirectory string) error {
	modules, _ := filepath.Glob(filepath.Join(libcryptoDirectory, "ossl-modules", "*.so"))
	var errs []error
	for _, module := range modules {
		name, _ := r.root.resolve(module[1:])
		errs = append(errs, r.addMachineProgram(name, module))
	}
	return errors.Join(errs...)
}

// addPackageNeeds adds the libraries that the package's ELF files need and the
// package does not contain. A package is untrusted, so its search paths do not
// select files on this machine. The interpreter's do: extensions are built against its libraries.
func (r *libraryResolver) addPackageNeeds(files tree, elfNames []string) error {
	vendored := map[string]bool{}
	for name := range files {
		vendored[path.Base(name)] = true
	}
	for _, name := range elfNames {
		parsed, err := readProgram(files[name])
		if errors.Is(err, errForeignProgram) {
			continue // packages often hold builds for several platforms
		} else if err != nil {
			return fmt.Errorf("read entry %q: %w", name, err)
		}
		parsed.searchPath = r.interpreterPath
		parsed.needed = slices.DeleteFunc(parsed.needed, func(library string) bool { return vendored[library] })
		if err := r.addNeeds(parsed); err != nil {
			return err
		}
	}
	return nil
}

func (r *libraryResolver) addNeeds(parsed *program) error {
	for _, library := range parsed.needed {
		if err := r.addLibrary(library, parsed.searchPath); err != nil {
			return err
		}
	}
	if !path.IsAbs(parsed.interpreter) || strings.HasPrefix(parsed.interpreter, TaskRoot+"/") {
		return nil
	}
	linker := path.Base(parsed.interpreter)
	if err := r.addLibrary(linker, parsed.searchPath); err != nil {
		return err
	}
	return r.root.addAlias(parsed.interpreter, path.Join(libraryDirectory, linker))
}

// addLibrary prefers a copy in searchPath to the machine's default, even if the
// default was added before: a conda or Nix interpreter needs its own versions.
func (r *libraryResolver) addLibrary(library string, searchPath []string) error {
	isFromSearchPath, isVisited := r.visited[library]
	if isFromSearchPath || strings.Contains(library, "/") {
		return nil
	}
	directories := searchPath
	if !isVisited {
		directories = slices.Concat(searchPath, r.directories)
	}
	for index, directory := range directories {
		r.visited[library] = index < len(searchPath)
		err := r.addLibraryFile(library, filepath.Join(directory, library))
		if _, isUnreadable := errors.AsType[*fs.PathError](err); !isUnreadable && !errors.Is(err, errForeignProgram) {
			return err
		}
	}
	r.visited[library] = false
	return nil
}

// addLibraryFile makes a second name for one file a link, so that the dynamic linker loads it once.
// conda's libblas, libcblas and liblapack are all OpenBLAS.
func (r *libraryResolver) addLibraryFile(library, filePath string) error {
	filePath, err := filepath.EvalSymlinks(filePath)
	if err != nil {
		return err
	}
	name := path.Join(libraryDirectory, library)
	for other, source := range r.sources {
		if source == filePath && other != library {
			delete(r.sources, library)
			return r.root.add(name, newLinkEntry(other))
		}
	}
	r.sources[library] = filePath
	if err = r.addMachineProgram(name, filePath); err != nil {
		delete(r.sources, library)
	}
	return err
}
