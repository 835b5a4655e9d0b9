//go:build linux

package bundle

import (
	"bytes"
	"io"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// getImageProgram runs the image's entry point. As on Lambda, a handler replaces CMD.
func getImageProgram(root string, f Function, image *ImageConfig, variables []string) (program Program, err error) {
	program = Program{Arguments: slices.Concat(image.Entrypoint, image.Cmd)}
	if words := strings.Fields(f.Handler); len(words) > 0 {
		program.Arguments = slices.Concat(image.Entrypoint, words)
	}
	program.Environment = slices.Concat(variables, pythonVariables, nodeVariables, []string{"PATH=" + defaultImagePath})
	program.setWorkingDirectory(image.WorkingDirectory)
	program.Environment = appendImageVariables(program.Environment, image)
	if isSimpleShellCommand(root, image, program.Arguments) {
		program.Arguments[2] = "exec " + program.Arguments[2]
	}
	if program.Arguments[0], err = image.findProgram(root, program.Arguments[0]); err != nil {
		return program, err
	}
	return program, checkScriptInterpreter(root, program.Arguments[0])
}

// isSimpleShellCommand reports whether arguments are a Dockerfile's shell form with one program. Debian's sh would
// wait for that program, which as a subprocess could not be in a snapshot.
func isSimpleShellCommand(root string, image *ImageConfig, arguments []string) bool {
	if len(arguments) < 3 || !slices.Contains([]string{"sh", "bash"}, path.Base(arguments[0])) || arguments[1] != "-c" || strings.ContainsAny(arguments[2], ";&|()`\n") {
		return false
	}
	name, _, _ := strings.Cut(arguments[2], " ")
	_, err := image.findProgram(root, name)
	return err == nil
}

// checkScriptInterpreter names the cause for which execve would report that the script itself does not exist.
func checkScriptInterpreter(root, name string) error {
	file, err := openInRoot(root, name, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.LimitReader(file, sniffBytes))
	firstLine, _, _ := bytes.Cut(prefix, []byte("\n"))
	command, isScript := bytes.CutPrefix(firstLine, shebang)
	words := strings.FieldsFunc(string(command), func(r rune) bool { return r == ' ' || r == '\t' })
	switch {
	case err != nil || !isScript || len(words) == 0 || !path.IsAbs(words[0]) || isExecutableInRoot(root, words[0]):
		return err
	case strings.HasSuffix(words[0], "\r"):
		return newInvalidError("the image's entry point %q has CRLF line endings; save it with LF", name)
	}
	return newInvalidError("the image's entry point %q is a script for %q, which the image does not have", name, words[0])
}
