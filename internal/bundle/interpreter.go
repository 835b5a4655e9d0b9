package bundle

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"path"
)

//go:embed bootstrap/*.py bootstrap/*.js bootstrap/postgres.json
var bootstrapFiles embed.FS

var interpreterNames = map[string]string{RuntimePython: "python3", RuntimeNode: "node", RuntimeJava: "java"}

// interpreter describes how to find a language's real executable, which a
// version manager's shim may hide.
type interpreter struct {
	defaultProgram string
	installHint    string
	// probeArguments make the interpreter print a JSON description of itself.
	probeArguments []string
}

func (i interpreter) selectProgram(program string) string { return cmp.Or(program, i.defaultProgram) }

// probe runs program, or the default one, and decodes its output into description.
func (i interpreter) probe(ctx context.Context, program string, description any) error {
	program = i.selectProgram(program)
	command := exec.CommandContext(ctx, program, i.probeArguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err == nil {
		err = json.Unmarshal(output, description)
	}
	if err != nil {
		return i.newProbeError(ctx, program, err, stderr.Bytes())
	}
	return nil
}

func (i interpreter) newProbeError(ctx context.Context, program string, cause error, output []byte) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return newInvalidError("this machine's %s cannot be run: %s; install it (%s), name another with --interpreter, or use a runtime of `burst runtime list`",
		program, bytes.TrimSpace(fmt.Appendf(nil, "%v %s", cause, output)), i.installHint)
}

func (b *rootBuilder) addInterpreterExecutable(name, filePath string) error {
	err := b.libraries.addMachineProgram(name, filePath)
	if errors.Is(err, errForeignProgram) {
		return newInvalidError("this machine's interpreter, %s, is %v; use a runtime of `burst runtime list`", filePath, errForeignProgram)
	}
	return err
}

// addBootstrapFiles puts the embedded files with an extension, and the data of both languages, in directory.
func (b *rootBuilder) addBootstrapFiles(directory, extension string) error {
	names, _ := fs.Glob(bootstrapFiles, "bootstrap/*"+extension) // the pattern is valid
	certificate, err := buildPreparationCertificate()
	errs := []error{err, b.root.add(directory+"/preparation.pem", newContentEntry(certificate))}
	for _, name := range append(names, "bootstrap/postgres.json") {
		content, err := bootstrapFiles.ReadFile(name)
		errs = append(errs, err, b.root.add(path.Join(directory, path.Base(name)), newContentEntry(content)))
	}
	return errors.Join(errs...)
}
