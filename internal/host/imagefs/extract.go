package imagefs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// FUSE caches pages of 4 KiB, which a process that reads much of a file must map and unmap one by one. A file that is
// extracted to a tmpfs has huge pages instead. Its memory cannot be reclaimed until the volume is closed.
// See journal/extracted-data-files.md.
const extractionSuffix = "-extracted"

// mountExtractionDirectory fails on a kernel without transparent huge pages.
func mountExtractionDirectory(directory string) error {
	_ = unmount(directory) // as in mountDevice
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.NewSyscallError("mount", unix.Mount("burst", directory, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME, "mode=0711,huge=within_size"))
}

// CanExtract reports whether volumes may call LinkEntries and Extract.
func (f *FileSystem) CanExtract() bool { return f.extractionDirectory != "" }

func (v *Volume) getLinkDirectory() string {
	return filepath.Join(v.fileSystem.extractionDirectory, v.name)
}

// LinkEntries creates and returns a directory that has a symbolic link to each entry of Directory.
func (v *Volume) LinkEntries() (directory string, _ error) {
	directory = v.getLinkDirectory()
	if err := os.Mkdir(directory, 0o755); err != nil {
		return "", err
	}
	root := v.manifest.Node(manifest.RootNode)
	for index := range manifest.NodeID(root.ChildCount) {
		id := root.FirstChild + index
		if err := os.Symlink(v.getFilePath(id), filepath.Join(directory, v.manifest.Node(id).Name)); err != nil {
			return "", err
		}
	}
	return directory, nil
}

// Extract replaces the links of LinkEntries to the regular files ids by their contents, once all are complete. It skips
// those that are extracted already. It may overlap a Fill, but not another Extract or Close.
func (v *Volume) Extract(ctx context.Context, ids []manifest.NodeID, options InstallOptions) error {
	job := installJob{InstallOptions: options, outputIDs: slices.DeleteFunc(slices.Clone(ids), v.IsExtracted)}
	for _, id := range job.outputIDs {
		size := v.manifest.Node(id).Size
		file, err := os.CreateTemp(v.getLinkDirectory(), "")
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		// The final size makes the first write to each huge page allocate all of it.
		if err := errors.Join(file.Truncate(size), file.Chmod(0o444)); err != nil {
			return err
		}
		// Holes are written too. A read of one would allocate its page, and charge that to the reader.
		for page := (manifest.Page{Node: id}); page.Offset() < size; page = v.advanceRange(page, 1) {
			job.ranges = append(job.ranges, v.manifest.FindRange(page))
		}
		job.outputs = append(job.outputs, file)
	}
	if err := v.runInstaller(ctx, job); err != nil {
		return fmt.Errorf("extract data files: %w", err)
	}
	for index, id := range job.outputIDs {
		node := v.manifest.Node(id)
		if err := os.Rename(job.outputs[index].Name(), filepath.Join(v.getLinkDirectory(), node.Name)); err != nil {
			return err
		}
		v.fileSystem.metrics.extractedBytes.Add(float64(node.Size))
		v.mutex.Lock()
		v.extractedSizes[id] = node.Size
		v.mutex.Unlock()
	}
	return nil
}

// IsExtracted reports whether Extract has completed a file.
func (v *Volume) IsExtracted(id manifest.NodeID) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	_, found := v.extractedSizes[id]
	return found
}

// GetExtractedBytes returns the total size of the files that Extract has completed.
func (v *Volume) GetExtractedBytes() (total int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for size := range maps.Values(v.extractedSizes) {
		total += size
	}
	return total
}

// GetExtractedFaultCount returns the number of faults on extracted files, which come from the processes that had opened them before.
func (v *Volume) GetExtractedFaultCount() int {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.extractedFaultCount
}

// CountInstalledPages is CountCachedPages, and also counts the pages of extracted files.
func (v *Volume) CountInstalledPages(pages []manifest.Page) int {
	others := slices.DeleteFunc(slices.Clone(pages), func(page manifest.Page) bool { return v.IsExtracted(page.Node) })
	return len(pages) - len(others) + v.CountCachedPages(others)
}

// removeExtractedFiles must follow the death of every process that maps one, because the sandbox's supervisor recognizes
// those mappings by the file's name.
func (v *Volume) removeExtractedFiles() {
	if !v.fileSystem.CanExtract() {
		return
	}
	if err := os.RemoveAll(v.getLinkDirectory()); err != nil {
		v.fileSystem.logger.Warn("extracted files not removed", "version", v.config.Manifest, "error", err)
	}
	v.fileSystem.metrics.extractedBytes.Sub(float64(v.GetExtractedBytes()))
}
