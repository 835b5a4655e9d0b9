package bundle

import (
	"archive/tar"
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
)

// script is what a provided runtime's bootstrap needs from the root. The zero
// value needs nothing.
type script struct {
	// interpreterPath is on the first line. program is the name of what
	// interprets the script, which differs when that path is env's.
	interpreterPath, program string
	usesCurl                 bool
}

// inspectBootstrap checks that a host can execute a provided runtime's bootstrap.
func inspectBootstrap(files tree) (script, error) {
	const fix = "it must be a Linux x86-64 executable (for Go: GOOS=linux GOARCH=amd64) or a script that starts with #!"
	name, _ := files.resolve(bootstrapName)
	content, err := files[name].readPrefix(maxScriptBytes)
	switch {
	case err != nil:
		return script{}, fmt.Errorf("read %s: %w", bootstrapName, err)
	case bytes.HasPrefix(content, shebang) && findForeignLineEnding(content) != nil, bytes.HasPrefix(content, slices.Concat(byteOrderMark, shebang)):
		return script{}, newInvalidError("%s has a byte order mark or a carriage return in its #! line, and cannot be converted: "+
			"it names no interpreter's path, holds binary data or exceeds %d MiB; save that line with a plain LF", bootstrapName, maxScriptBytes>>20)
	case bytes.HasPrefix(content, shebang):
		return parseScript(content), nil
	case !isELF(content):
		return script{}, newInvalidError("%s is %s; %s", bootstrapName, describeForeignFormat(content), fix)
	case getELFMachine(content) != elf.EM_X86_64:
		return script{}, newInvalidError("%s is built for %v; %s", bootstrapName, getELFMachine(content), fix)
	}
	return script{}, nil
}

func parseScript(content []byte) script {
	parsed := script{usesCurl: bytes.Contains(content, []byte("curl"))}
	firstLine, _, _ := bytes.Cut(content[len(shebang):], []byte("\n"))
	fields := strings.Fields(string(firstLine))
	if len(fields) == 0 || !path.IsAbs(fields[0]) || strings.HasPrefix(fields[0], TaskRoot+"/") {
		return parsed // the package brings its own interpreter
	}
	parsed.interpreterPath, parsed.program = fields[0], path.Base(fields[0])
	for _, argument := range fields[1:] {
		if parsed.program == "env" && !strings.HasPrefix(argument, "-") && !strings.Contains(argument, "=") {
			parsed.program = argument
		}
	}
	return parsed
}

// getRuntime returns the runtime whose layer has the script's interpreter, and
// the interpreter's path there.
func (s script) getRuntime() (runtime, executable string) {
	switch {
	case strings.HasPrefix(s.program, "python"):
		return RuntimePython, pythonExecutable
	case s.program == "node":
		return RuntimeNode, nodeExecutable
	default:
		return RuntimeProvided, path.Join(toolDirectory, s.program)
	}
}

// hasInterpreterIn reports whether a machine's runtime has the script's interpreter at the path that the script names.
func (s script) hasInterpreterIn(runtime string) bool {
	isIncluded := slices.Contains(basicTools, s.program) || s.program == interpreterNames[runtime]
	return s.program == "" || isIncluded && slices.Contains(machineToolDirectories, path.Dir(s.interpreterPath))
}

func (b *rootBuilder) addScriptNeeds(s script) error {
	if s.usesCurl {
		if err := b.addTool("curl"); err != nil {
			return err
		}
	}
	if s.program == "" {
		return nil
	}
	_, executable := s.getRuntime()
	if b.root[executable[1:]].kind != tar.TypeReg {
		return newInvalidError("%s is a script for %q, which a sandbox does not have; use sh, bash, python3 or node, or put the interpreter in the package and name it under %s", bootstrapName, s.program, TaskRoot)
	}
	return errors.Join(b.root.addAlias(path.Join(toolDirectory, s.program), executable), b.root.addAlias(s.interpreterPath, executable))
}

// describeForeignFormat names the format of a bootstrap that Linux cannot run.
func describeForeignFormat(prefix []byte) string {
	switch {
	case len(prefix) == 0:
		return "empty"
	case bytes.HasPrefix(prefix, []byte("MZ")):
		return "a Windows executable"
	case bytes.HasPrefix(prefix, []byte("\xcf\xfa\xed\xfe")), bytes.HasPrefix(prefix, []byte("\xca\xfe\xba\xbe")):
		return "a macOS executable"
	case bytes.HasPrefix(prefix, []byte("\xff\xfe")), bytes.HasPrefix(prefix, []byte("\xfe\xff")):
		return "UTF-16 text"
	default:
		return "in an unknown format"
	}
}
