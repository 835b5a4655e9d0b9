package sandbox

import (
	"io/fs"
	"path"
	"slices"

	"github.com/burst-runtime/burst/internal/bundle"
	"github.com/burst-runtime/burst/internal/host/checkpoint"
	"github.com/burst-runtime/burst/internal/host/checkpoint/entropy"
)

const rubyClientFile = "aws_lambda_ric.rb"

// hasRubyClient reports whether process is Ruby, and its package has AWS's runtime client. A snapshot does not record
// the User-Agent of its poll.
func hasRubyClient(process *checkpoint.Process, files fs.FS) (bool, error) {
	if !slices.ContainsFunc(process.Mappings, func(mapping checkpoint.Mapping) bool { return entropy.IsRubyInterpreter(mapping.Path) }) {
		return false, nil
	}
	return findRubyClient(files)
}

func findRubyClient(files fs.FS) (isFound bool, err error) {
	taskRoot, err := bundle.ResolveInRoot(files, bundle.TaskRoot)
	if err != nil {
		return false, err
	}
	err = fs.WalkDir(files, taskRoot, func(name string, _ fs.DirEntry, err error) error {
		if isFound = path.Base(name) == rubyClientFile; isFound {
			return fs.SkipAll
		}
		return err
	})
	return isFound, err
}
