package bundle

import (
	"context"
	"errors"
	"fmt"
)

const minNodeMajorVersion = 18

var node = interpreter{
	defaultProgram: "node",
	installHint:    "for example: apt-get install nodejs",
	probeArguments: []string{"--print", `JSON.stringify({
  executable: process.execPath,
  major_version: parseInt(process.versions.node),
  is_shared: [true, "true"].includes(process.config.variables.node_shared),
})`},
}

// externalBuiltinDirectories hold the modules that Debian's Node.js loads from
// disk at start, and that other builds have compiled in.
var externalBuiltinDirectories = []string{
	"/usr/share/nodejs/acorn", "/usr/share/nodejs/acorn-walk", "/usr/share/nodejs/cjs-module-lexer",
	"/usr/share/nodejs/minimatch", "/usr/share/nodejs/undici",
}

func (b *rootBuilder) addNode(ctx context.Context, program string) error {
	var installation struct {
		Executable   string `json:"executable"`
		MajorVersion int    `json:"major_version"`
		IsShared     bool   `json:"is_shared"`
	}
	if err := node.probe(ctx, program, &installation); err != nil {
		return err
	}
	if installation.MajorVersion < minNodeMajorVersion {
		return newInvalidError("%s is Node.js %d; install Node.js %d or later, or name it with --interpreter",
			installation.Executable, installation.MajorVersion, minNodeMajorVersion)
	}
	b.versionedName = fmt.Sprintf("nodejs%d.x", installation.MajorVersion)
	if err := b.addInterpreterExecutable(nodeExecutable, installation.Executable); err != nil {
		return err
	}
	var errs []error
	if installation.IsShared {
		for _, directory := range externalBuiltinDirectories {
			errs = append(errs, b.addMachineDirectory(directory, nil))
		}
	}
	return errors.Join(append(errs, b.root.addAlias(toolDirectory+"/node", nodeExecutable), b.addNodeBootstrap(runtimeDirectory))...)
}

func (b *rootBuilder) addNodeBootstrap(directory string) error {
	return errors.Join(
		b.root.add(directory+"/reseed_openssl.node", newContentEntry(buildAddon(assembleReseed))),
		b.root.add(directory+"/fill_heap.node", newContentEntry(buildAddon(assembleHeapFill))),
		b.addBootstrapFiles(directory, ".js"),
		// Both require and import search the node_modules of TaskRoot's ancestors.
		b.root.addAlias("/var/node_modules/snapshot-restore/index.js", directory+"/snapshot-restore.js"),
	)
}
