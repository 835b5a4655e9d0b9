package bundle

import (
	"archive/tar"
	"bytes"
	"context"
	_ "embed"
	"errors"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
)

const (
	minJavaVersion    = 11
	javaBootstrapName = "burst-bootstrap.jar"
)

// javaBootstrap is written by java/build.
//
//go:embed java/burst-bootstrap.jar
var javaBootstrap []byte

var (
	javaHomePattern    = regexp.MustCompile(`(?m)^\s*java\.home = (.+)$`)
	javaVersionPattern = regexp.MustCompile(`(?m)^\s*java\.specification\.version = (\d+)`)

	java = interpreter{
		defaultProgram: "java",
		installHint:    "for example: apt-get install default-jre-headless",
		probeArguments: []string{"-XshowSettings:properties", "-version"},
	}
)

func (b *rootBuilder) addJava(ctx context.Context, program string) error {
	program = java.selectProgram(program)
	output, err := exec.CommandContext(ctx, program, java.probeArguments...).CombinedOutput()
	home, version := javaHomePattern.FindSubmatch(output), javaVersionPattern.FindSubmatch(output)
	if err == nil && (home == nil || version == nil) {
		err = errors.New("it does not print the properties of a Java installation")
	}
	if err != nil {
		return java.newProbeError(ctx, program, err, output[:min(len(output), maxPathBytes)])
	}
	if number, _ := strconv.Atoi(string(version[1])); number < minJavaVersion {
		return newInvalidError("%s is older than Java %d; install a later one, or name it with --interpreter", program, minJavaVersion)
	}
	b.versionedName = RuntimeJava + string(version[1])
	homeDirectory := string(bytes.TrimSpace(home[1]))
	if err := b.addInterpreterExecutable(javaExecutable, filepath.Join(homeDirectory, "bin/java")); err != nil {
		return err
	}
	files, err := listMachineFiles(homeDirectory, isExcludedJavaFile)
	if err != nil {
		return err
	}
	var libraryNames []string
	for name, file := range files.listSorted {
		if file.kind == tar.TypeReg && path.Ext(name) == ".so" {
			libraryNames = append(libraryNames, name)
		}
	}
	return errors.Join(b.root.addTree(languageDirectory, files), b.libraries.addPackageNeeds(files, libraryNames),
		b.root.addAlias(toolDirectory+"/java", javaExecutable))
}

// isExcludedJavaFile leaves the configuration and the libraries of a JRE, without the compiler's data and the link to the machine's tools.
func isExcludedJavaFile(name string) bool {
	top, _, _ := strings.Cut(name, "/")
	base := path.Base(name)
	return top != "lib" && top != "conf" && top != "release" || base == "src.zip" || base == "ct.sym" || base == "classes_nocoops.jsa"
}
