package bundle

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPythonOfAnImageSearchesTheUserSite(t *testing.T) {
	for imageVariable, expected := range map[string][]string{
		"HOME=/home/shop":      nil,
		"PYTHONUSERBASE=/shop": {"PYTHONUSERBASE=/root/.local", "PYTHONUSERBASE=/shop"}, // the later one applies
		"LANG=C":               {"PYTHONUSERBASE=/root/.local"},
	} {
		root := t.TempDir()
		config, err := json.Marshal(ImageConfig{Env: []string{imageVariable}, Cmd: []string{"python3"}})
		require.NoError(t, err)
		for name, content := range map[string][]byte{imageConfigFile: config, "usr/bin/python3": nil, "root/.local/lib/module.py": nil} {
			require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
			require.NoError(t, os.WriteFile(filepath.Join(root, name), content, 0o755))
		}
		for _, f := range []Function{{Runtime: RuntimeProvided}, {Runtime: RuntimePython, Handler: "app.handler"}} {
			program, err := Command(root, f)
			require.NoError(t, err)
			assert.ElementsMatch(t, expected, slices.DeleteFunc(program.Environment, func(assignment string) bool {
				return !strings.HasPrefix(assignment, "PYTHONUSERBASE=") && !strings.HasPrefix(assignment, "PYTHONNOUSERSITE=")
			}), "%s with runtime %s", imageVariable, f.Runtime)
		}
	}
}
