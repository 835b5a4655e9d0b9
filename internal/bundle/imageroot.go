//go:build linux

package bundle

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// defaultImagePath is Docker's.
const defaultImagePath = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

var (
	// mountPoints hide what an image has in them.
	mountPoints = []string{"proc", "dev", "sys", "tmp"}
	// hostFiles are overwritten for each build, which must not change another name of the same file.
	hostFiles = []string{"etc/meminfo", "etc/cpuinfo", "etc/stat"}
	// sandboxFiles replace an image's, as a container runtime's do.
	sandboxFiles = []string{"etc/hosts", "etc/resolv.conf"}
)

// openInRoot resolves name as a sandbox does.
func openInRoot(root, name string, flags uint64) (*os.File, error) {
	directory, err := os.Open(root)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	how := &unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT}
	for {
		descriptor, err := unix.Openat2(int(directory.Fd()), name, how)
		if err == nil {
			return os.NewFile(uintptr(descriptor), name), nil
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR) { // Any rename or mount on the machine interrupts the lookup of "..".
			return nil, &fs.PathError{Op: "openat2", Path: name, Err: err}
		}
	}
}

// getModeInRoot returns zero if name does not exist.
func getModeInRoot(root, name string) (mode fs.FileMode) {
	file, err := openInRoot(root, name, unix.O_PATH)
	if err != nil {
		return 0
	}
	defer file.Close()
	if info, err := file.Stat(); err == nil {
		mode = info.Mode()
	}
	return mode
}

func isExecutableInRoot(root, name string) bool {
	mode := getModeInRoot(root, name)
	return mode.IsRegular() && mode&0o111 != 0
}

// readImageConfig returns nil unless the root comes from an image.
func readImageConfig(root string) (*ImageConfig, error) {
	if getModeInRoot(root, imageConfigFile) == 0 {
		return nil, nil //nolint:nilnil // as above
	}
	file, err := openInRoot(root, imageConfigFile, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	config := &ImageConfig{}
	if err := json.NewDecoder(io.LimitReader(file, maxImageConfigBytes)).Decode(config); err != nil {
		return nil, newInvalidError("the image's configuration is malformed or exceeds %d bytes: %v", maxImageConfigBytes, err)
	}
	if strings.ContainsRune(strings.Join(slices.Concat(config.Env, config.Entrypoint, config.Cmd), "")+config.WorkingDirectory, 0) {
		return nil, newInvalidError("the image's configuration contains a NUL byte")
	}
	return config, nil
}

func (c *ImageConfig) getSearchPath() string {
	for _, assignment := range slices.Backward(c.Env) {
		if value, isPath := strings.CutPrefix(assignment, "PATH="); isPath {
			return value
		}
	}
	return defaultImagePath
}

// findProgram returns the absolute path of the executable that a shell in the image would run for name.
func (c *ImageConfig) findProgram(root, name string) (string, error) {
	directories := strings.Split(c.getSearchPath(), ":")
	if strings.Contains(name, "/") {
		directories = []string{""}
	}
	for _, directory := range directories {
		candidate := path.Join(directory, name)
		if !path.IsAbs(candidate) {
			candidate = path.Join("/", c.WorkingDirectory, candidate)
		}
		if isExecutableInRoot(root, candidate) {
			return candidate, nil
		} else if len(directories) == 1 && getModeInRoot(root, candidate) != 0 {
			return "", newInvalidError("%.200q in the image is not an executable file; set its mode with chmod +x or COPY --chmod", candidate)
		}
	}
	return "", newInvalidError("the image has no executable %.200q (its PATH is %.400q)", name, c.getSearchPath())
}

// completeImage adds what a sandbox needs and an image may lack, and checks that it has the interpreter of runtime.
func (x *extractor) completeImage(config *ImageConfig, runtime string) error {
	if name, hasInterpreter := interpreterNames[runtime]; hasInterpreter {
		if _, err := config.findProgram(x.rootDirectory, name); err != nil {
			return err
		}
	}
	if _, err := x.makeDirectory("etc"); err != nil {
		return err
	} else if !x.isDirectory("etc") {
		return newInvalidError("/etc of the image is a symbolic link, expected a directory")
	}
	files := tree{}
	var errs []error
	for _, name := range slices.Concat(mountPoints, hostFiles) {
		errs = append(errs, x.remove(name))
	}
	for _, name := range mountPoints {
		errs = append(errs, files.add(name, directoryEntry))
	}
	for name, content := range rootFiles {
		if slices.Contains(sandboxFiles, name) || !x.hasEntry(name) {
			errs = append(errs, files.add(name, newContentEntry([]byte(content))))
		}
	}
	for _, directory := range []string{TaskRoot, config.WorkingDirectory} {
		_, err := x.makeDirectory(path.Join(".", path.Join("/", directory)))
		errs = append(errs, err)
	}
	return errors.Join(append(errs, x.addFiles(files))...)
}
