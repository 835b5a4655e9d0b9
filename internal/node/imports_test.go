package node

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internalPrefix = "github.com/burst-runtime/burst/internal/"

var (
	roleDirectories = []string{"gateway", "host", "scheduler", "store"}
	// combiningDirectories hold the packages that start or examine several roles.
	combiningDirectories = []string{"bench", "localcluster", "node", "verify"}
)

func getTopDirectory(path string) string {
	directory, _, _ := strings.Cut(path, "/")
	return directory
}

// Shared packages import no role and no combining package, so there is no indirect import either. Tests may combine roles.
func TestNoRoleImportsAnother(t *testing.T) {
	sources, checkedCount := os.DirFS(".."), 0
	var violations []string
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		importer := getTopDirectory(path)
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || slices.Contains(combiningDirectories, importer) {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), "../"+path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			importPath, _ := strconv.Unquote(spec.Path.Value) // The parser has checked it.
			if importPath, isInternal := strings.CutPrefix(importPath, internalPrefix); isInternal {
				checkedCount++
				imported := getTopDirectory(importPath)
				if imported != importer && slices.Contains(slices.Concat(roleDirectories, combiningDirectories), imported) {
					violations = append(violations, path+" imports "+importPath)
				}
			}
		}
		return nil
	}))
	require.Positive(t, checkedCount, "no import begins with %s", internalPrefix)
	require.Empty(t, violations, "move what several roles use into a package that belongs to none")
}
