package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	"debug/elf"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"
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
	// interpreterPattern excludes the formats that only begin like a script, such as AMR audio and Rust's #![...].
	interpreterPattern = regexp.MustCompile(`^\x{FEFF}?#![ \t]*[\w.-]*/`)
)

// repairExecutables makes every ELF file and script executable, because many
// zip tools store no modes. It returns the names of the ELF files.
func repairExecutables(ctx context.Context, files tree) (elfNames []string, err error) {
	for name, file := range files.listSorted {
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
// first line ends in CRLF or CR. The kernel refuses to execute either form. A file
// whose first line names no interpreter, or that holds binary data, keeps every byte.
func repairScript(file entry, prefix []byte) (entry, error) {
	ending := findForeignLineEnding(prefix)
	needsRepair := ending != nil || bytes.HasPrefix(prefix, byteOrderMark)
	if !needsRepair || file.size > maxScriptBytes || !interpreterPattern.Match(prefix) {
		return file, nil
	}
	content, err := file.readPrefix(file.size)
	if err != nil || !isText(content, ending) {
		return file, err
	}
	// A small zip file can hold gigabytes of scripts, so each is converted again when it is read.
	return entry{kind: tar.TypeReg, size: int64(len(convertScript(content, ending))), open: func() (io.ReadCloser, error) {
		original, err := file.readPrefix(file.size)
		return io.NopCloser(bytes.NewReader(convertScript(original, ending))), err
	}}, nil
}

func convertScript(content, ending []byte) []byte {
	content = bytes.TrimPrefix(content, byteOrderMark)
	if ending == nil {
		return content
	}
	return []byte(strings.NewReplacer("\r\n", "\n", string(ending), "\n").Replace(string(content)))
}

// findForeignLineEnding returns the first line's ending if it is CRLF or CR, and otherwise nil.
func findForeignLineEnding(content []byte) []byte {
	index := bytes.IndexAny(content, "\r\n")
	switch {
	case index < 0 || content[index] == '\n':
		return nil
	case bytes.HasPrefix(content[index:], []byte("\r\n")):
		return []byte("\r\n")
	default:
		return []byte("\r")
	}
}

// isText reports whether content has no control characters besides white space and escape. Text in
// another encoding than UTF-8 must also end every line with ending.
func isText(content, ending []byte) bool {
	if bytes.ContainsFunc(content, func(r rune) bool { return r < ' ' && !strings.ContainsRune("\t\n\f\r\x1b", r) }) {
		return false
	}
	return utf8.Valid(content) || !bytes.ContainsAny(bytes.ReplaceAll(content, ending, nil), "\r\n")
}
