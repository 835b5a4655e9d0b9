package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	"debug/elf"
	"fmt"
	"strings"
)

const (
	// sniffBytes is how much of a script's first line the kernel reads.
	sniffBytes = 256
	// maxScriptBytes bounds the scripts that are rewritten in memory.
	maxScriptBytes = 4 << 20
)

var (
	byteOrderMark = []byte("\uFEFF")
	shebang       = []byte("#!")
)

// repairExecutables makes every ELF file and script executable, because many
// zip tools store no modes. It returns the names of the ELF files.
func repairExecutables(ctx context.Context, files tree) (elfNames []string, err error) {
	for _, name := range files.listNames() {
		file := files[name]
		if file.kind != tar.TypeReg {
			continue
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		prefix, err := file.readPrefix(sniffBytes)
		if err != nil {
			return nil, newInvalidError("cannot read entry %q: %v", name, err)
		}
		switch {
		case isELF(prefix):
			elfNames = append(elfNames, name)
		case bytes.HasPrefix(bytes.TrimPrefix(prefix, byteOrderMark), shebang):
			if file, err = repairScript(file, prefix); err != nil {
				return nil, fmt.Errorf("read script %q: %w", name, err)
			}
		default:
			continue
		}
		file.isExecutable = true
		files[name] = file
	}
	return elfNames, nil
}

func isELF(prefix []byte) bool { return bytes.HasPrefix(prefix, []byte(elf.ELFMAG)) }

// repairScript removes a byte order mark, and converts the line endings if the
// first line ends in CRLF or CR. The kernel refuses to execute either form.
func repairScript(file entry, prefix []byte) (entry, error) {
	firstLine, _, _ := bytes.Cut(prefix, []byte("\n"))
	hasCR := bytes.Contains(firstLine, []byte("\r"))
	if file.size > maxScriptBytes || !hasCR && !bytes.HasPrefix(prefix, byteOrderMark) {
		return file, nil
	}
	content, err := file.readPrefix(file.size)
	content = bytes.TrimPrefix(content, byteOrderMark)
	if hasCR {
		content = []byte(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)))
	}
	return newContentEntry(content), err
}
