package bundle

import (
	"archive/tar"
	"context"
	"errors"
	"path"
	"slices"
)

// baseLibraries are in every runtime that Runtime.Write writes. Wheels and prebuilt addons expect a machine to have them.
var baseLibraries = slices.Concat(runtimeLoadedLibraries, []string{"libc.so.6", "ld-linux-x86-64.so.2", "libstdc++.so.6", "libz.so.1", "libutil.so.1", "libresolv.so.2"})

// Package is a function's own files, checked and repaired. They can be read until the context of OpenPackage ends.
type Package struct {
	ctx context.Context
	// files has the package in TaskRoot and its layers in layerDirectory.
	files    tree
	elfNames []string
	runtime  string
	// bootstrap is set if a sandbox executes that file.
	bootstrap script
}

// OpenPackage reads options.Path and options.Layers. If they or an option are at fault, the error is an *InvalidError.
func OpenPackage(ctx context.Context, options Options) (_ *Package, err error) {
	defer reportCancellation(ctx, &err)
	entryPoint, err := parseServerEntryPoint(options.Runtime, options.Handler, options.IsServer)
	if err != nil {
		return nil, err
	}
	quota, layers := newPackageQuota(), tree{}
	files, err := readPackage(ctx, options.Path, quota)
	if err != nil {
		return nil, err
	}
	for _, layerPath := range options.Layers {
		layer, err := readPackage(ctx, layerPath, quota)
		if err == nil {
			err = layers.addTree(".", layer)
		}
		if err != nil {
			return nil, err
		}
	}
	if unwrapped, findErr := entryPoint.findTaskRoot(files); findErr != nil && entryPoint.isInLayers(layers) {
		err = checkLinks(files)
	} else {
		files, err = unwrapped, findErr
	}
	p := &Package{ctx: ctx, files: tree{}, runtime: options.Runtime}
	if err := errors.Join(err, p.files.addTree(TaskRoot, files), p.files.addTree(layerDirectory, layers)); err != nil {
		return nil, err
	}
	if p.elfNames, err = repairExecutables(ctx, p.files); err != nil {
		return nil, err
	}
	if err := pinBytecode(p.files); err != nil || entryPoint.runtime != RuntimeProvided {
		return p, err
	}
	directory := TaskRoot
	if !files.hasFile(bootstrapName) {
		directory = layerDirectory
	}
	p.bootstrap, err = inspectBootstrap(p.files.getSubtree(directory[1:]))
	return p, err
}

// reportCancellation replaces a failure by the cause of ctx, if that has ended. Its end closes a zip file, which then reads as a damaged one.
func reportCancellation(ctx context.Context, err *error) {
	if *err != nil && ctx.Err() != nil {
		*err = context.Cause(ctx)
	}
}

// AddTo is the Source of the package, to follow that of a runtime.
func (p *Package) AddTo(sink Sink) (err error) {
	defer reportCancellation(p.ctx, &err)
	if err := sink.BeginSection(SectionPackage); err != nil {
		return err
	}
	for name, file := range p.files.listSorted {
		if name == path.Dir(TaskRoot)[1:] {
			continue // the runtime's
		}
		if err := file.addTo(sink, name); err != nil {
			return err
		}
	}
	return nil
}

// NeedsMachineFiles reports whether Write would add files for the package that Runtime.Write leaves out: a shared library
// of this machine, or a program that its bootstrap runs.
func (p *Package) NeedsMachineFiles() (_ bool, err error) {
	defer reportCancellation(p.ctx, &err)
	if p.bootstrap.usesCurl || !p.bootstrap.hasInterpreterIn(p.runtime) {
		return true, nil
	}
	libraries := newLibraryResolver(tree{})
	for _, library := range baseLibraries {
		libraries.visited[library] = true
	}
	if err := libraries.addPackageNeeds(p.files, p.elfNames); err != nil {
		return false, err
	}
	for _, file := range libraries.root {
		if file.kind == tar.TypeReg {
			return true, nil
		}
	}
	return false, nil
}
