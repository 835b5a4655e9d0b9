package bundle

import (
	"archive/tar"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// layerSearchPaths match the directories of a layer that each runtime searches.
var layerSearchPaths = map[string]*regexp.Regexp{
	RuntimePython:   regexp.MustCompile(`^python(/lib/python[^/]+/site-packages)?$`),
	RuntimeNode:     regexp.MustCompile(`^nodejs$`),
	RuntimeJava:     regexp.MustCompile(`^java$`),
	RuntimeProvided: regexp.MustCompile(`^$`),
}

// entryPoint is the file that a runtime loads first.
type entryPoint struct {
	runtime, handler string
	// candidates are the names that the file may have, the usual one first.
	candidates []string
	// extensionPrefix starts the name of a Python extension module, if any.
	extensionPrefix string
	// argumentPaths are the files and directories that the arguments of a server may name. It needs none of them.
	argumentPaths []string
}

// parseServerEntryPoint is parseEntryPoint for a function that may be an HTTP server.
func parseServerEntryPoint(runtime, handler string, isServer bool) (entryPoint, error) {
	if !isServer {
		return parseEntryPoint(runtime, handler)
	}
	point, err := parseEntryPoint(RuntimeProvided, handler)
	if runtime != RuntimeProvided && strings.TrimSpace(handler) != "" {
		point = entryPoint{runtime: runtime, handler: handler, argumentPaths: listArgumentPaths(runtime, handler)}
	}
	return point, err
}

// listArgumentPaths takes each word of an interpreter's arguments for a path, and for the name of a module or class.
func listArgumentPaths(runtime, arguments string) (paths []string) {
	separators := "=,*"
	if runtime != RuntimePython {
		separators += ":"
	}
	for word := range strings.FieldsFuncSeq(arguments, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(separators, r) }) {
		// Neither part of Python's MODULE:ATTRIBUTE, such as app:app, names a plain directory.
		word, _, hasAttribute := strings.Cut(word, ":")
		name, module := path.Clean(strings.TrimPrefix(word, TaskRoot+"/")), strings.ReplaceAll(word, ".", "/")
		if !hasAttribute || path.Ext(name) == ".py" {
			paths = append(paths, name)
		}
		paths = append(paths, name+".js", name+"/index.js", name+"/package.json", module+".py", module+"/__init__.py", module+"/__main__.py", module+".class")
	}
	return slices.DeleteFunc(paths, func(name string) bool { return !isLocal(name) })
}

func parseEntryPoint(runtime, handler string) (entryPoint, error) {
	point := entryPoint{runtime: runtime, handler: handler}
	if strings.ContainsFunc(handler, unicode.IsControl) {
		return point, newInvalidError("handler %q contains a control character", handler)
	}
	var module, function string
	var suffixes []string
	switch runtime {
	case RuntimeProvided:
		point.candidates = []string{bootstrapName}
		return point, nil
	case RuntimeJava:
		class, _, _ := strings.Cut(handler, "::")
		if point.candidates = []string{strings.ReplaceAll(class, ".", "/") + ".class"}; class == "" || checkName(point.candidates[0]) != nil {
			return point, newInvalidError("runtime %s needs a handler of the form CLASS or CLASS::METHOD, such as --handler example.App, not %q", runtime, handler)
		}
		return point, nil
	case RuntimePython:
		separator := max(strings.LastIndexByte(handler, '.'), 0)
		module = strings.ReplaceAll(strings.TrimPrefix(handler[:separator], "./"), ".", "/")
		function = strings.TrimPrefix(handler[separator:], ".")
		suffixes = []string{".py", "/__init__.py", ".pyc", "/__init__.pyc", ".so"}
		point.extensionPrefix = module + "."
	case RuntimeNode:
		directory, base := path.Split(handler)
		module, function, _ = strings.Cut(base, ".")
		if module != "" {
			module = path.Join(directory, module)
		}
		suffixes = []string{".js", ".mjs", ".cjs", "", "/index.js", "/package.json"}
	default:
		return point, newInvalidError("unknown runtime %q; use %s, %s, %s or %s", runtime, RuntimePython, RuntimeNode, RuntimeJava, RuntimeProvided)
	}
	if module == "" || function == "" || checkName(module) != nil {
		return point, newInvalidError("runtime %s needs a handler of the form MODULE.FUNCTION, such as --handler app.handler, not %q", runtime, handler)
	}

	for _, suffix := range suffixes {
		point.candidates = append(point.candidates, module+suffix)
	}
	if runtime == RuntimeNode {
		installed := "node_modules/" + module
		point.candidates = append(point.candidates, installed+".js", installed+"/index.js", installed+"/package.json")
	}
	return point, nil
}

// isIn reports whether the entry point is in the subtree of files whose names begin with prefix.
func (p entryPoint) isIn(files tree, prefix string) bool {
	if slices.ContainsFunc(p.argumentPaths, func(name string) bool { return files.getKindBelow(prefix, name) != 0 }) ||
		slices.ContainsFunc(p.candidates, func(name string) bool { return files.getKindBelow(prefix, name) == tar.TypeReg }) {
		return true
	}
	extensionPrefix, jarPrefix := prefix+p.extensionPrefix, prefix+"lib/"
	for name := range files {
		if p.extensionPrefix != "" && strings.HasSuffix(name, ".so") && strings.HasPrefix(name, extensionPrefix) {
			return true
		}
		if p.runtime == RuntimeJava && strings.HasSuffix(name, ".jar") && strings.HasPrefix(name, jarPrefix) && !strings.Contains(name[len(jarPrefix):], "/") {
			return true // The class may be in any of them.
		}
	}
	return false
}

// isInLayers reports whether the runtime can find the entry point in the merged layers.
func (p entryPoint) isInLayers(layers tree) bool {
	for name, file := range layers {
		if file.kind == tar.TypeDir && layerSearchPaths[p.runtime].MatchString(name) && p.isIn(layers, name+"/") {
			return true
		}
	}
	return p.runtime == RuntimeProvided && p.isIn(layers, "")
}

// findTaskRoot returns the files that belong in TaskRoot. It removes wrapping
// directories, which a zip has when it was made from outside the package.
func (p entryPoint) findTaskRoot(files tree) (tree, error) {
	for _, prefix := range listWrappingPrefixes(files) {
		if p.isIn(files, prefix) {
			if prefix != "" {
				files = files.getSubtree(strings.TrimSuffix(prefix, "/"))
			}
			return files, checkLinks(files)
		}
	}
	if err := checkLinks(files); err != nil || len(p.candidates) == 0 {
		return files, err
	}
	return nil, p.newMissingError(files)
}

// listWrappingPrefixes returns "", and then with a final slash each directory that is the only entry of the one before.
func listWrappingPrefixes(files tree) []string {
	namesByDepth := map[int][]string{}
	for name := range files {
		depth := strings.Count(name, "/")
		namesByDepth[depth] = append(namesByDepth[depth], name)
	}
	prefixes := []string{""}
	for depth := 0; len(namesByDepth[depth]) == 1 && files[namesByDepth[depth][0]].kind == tar.TypeDir; depth++ {
		prefixes = append(prefixes, namesByDepth[depth][0]+"/")
	}
	return prefixes
}

func (p entryPoint) newMissingError(files tree) error {
	problem := fmt.Sprintf("handler %q needs the file %q, which is not in the package", p.handler, p.candidates[0])
	if p.runtime == RuntimeProvided {
		problem = fmt.Sprintf("runtime %s needs an executable named %q at the top of the package", p.runtime, bootstrapName)
	}
	similar := p.findSimilarFile(files)
	switch {
	case len(files) == 0:
		return newInvalidError("%s; the package is empty", problem)
	case similar != "" && p.runtime == RuntimeProvided:
		return newInvalidError("%s; rename or move %q", problem, similar)
	case similar != "":
		return newInvalidError("%s; it has %q, so rename that file, name it in --handler or deploy its directory", problem, similar)
	case p.runtime == RuntimeProvided:
		return newInvalidError("%s; for Go, run: GOOS=linux GOARCH=amd64 go build -o bootstrap", problem)
	default:
		return newInvalidError("%s", problem)
	}
}

// findSimilarFile returns the shortest name that matches a candidate except in
// its directory, letter case or a further extension.
func (p entryPoint) findSimilarFile(files tree) (similar string) {
	expected := path.Base(p.candidates[0])
	expected = strings.TrimSuffix(expected, path.Ext(expected))
	for name, file := range files.listSorted {
		stem, _, _ := strings.Cut(path.Base(name), ".")
		if file.kind == tar.TypeReg && strings.EqualFold(stem, expected) && (similar == "" || len(name) < len(similar)) {
			similar = name
		}
	}
	return similar
}
