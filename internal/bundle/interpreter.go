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

// interpreter describes how to find a language's real executable, which a
// version manager's shim may hide.
type interpreter struct {
	defaultProgram string
	installHint    string
	// probeArguments make the interpreter print a JSON description of itself.
	probeArguments []string
}

// probe runs program, or the default one, and decodes its output into description.
func (i interpreter) probe(ctx context.Context, program string, description any) error {
	program = cmp.Or(program, i.defaultProgram)
	command := exec.CommandContext(ctx, program, i.probeArguments...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if err == nil {
		err = json.Unmarshal(output, description)
	}
	if err != nil {
		return newInvalidError("a deploy bundles this machine's %s, which cannot be run: %s; install it (%s), or name another with --interpreter",
			program, bytes.TrimSpace(fmt.Appendf(nil, "%v %s", err, &stderr)), i.installHint)
	}
	return nil
}

func (b *rootBuilder) addInterpreterExecutable(name, filePath string) error {
	err := b.libraries.addMachineProgram(name, filePath)
	if errors.Is(err, errForeignProgram) {
		return newInvalidError("a deploy bundles this machine's interpreter, and %s is %v; deploy from a Linux x86-64 machine", filePath, errForeignProgram)
	}
	return err
}

// addBootstrapFiles puts the embedded files with an extension, and the data of both languages, in runtimeDirectory.
func (b *rootBuilder) addBootstrapFiles(extension string) error {
	names, _ := fs.Glob(bootstrapFiles, "bootstrap/*"+extension) // the pattern is valid
	var errs []error
	for _, name := range append(names, "bootstrap/postgres.json") {
		content, err := bootstrapFiles.ReadFile(name)
		errs = append(errs, err, b.root.add(path.Join(runtimeDirectory, path.Base(name)), newContentEntry(content)))
	}
	return errors.Join(errs...)
}
