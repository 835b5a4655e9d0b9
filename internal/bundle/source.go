package bundle

import (
	"archive/tar"
	"context"
	"fmt"
	"io"
	"strings"
)

// A bundle of format 2 is a series of sections, which apply to a root in their order. Each begins with an empty
// entry that has its Section as the name. The names of its other entries begin with entryPrefix.
const (
	sectionedFormatVersion = "2\n"
	entryPrefix            = "/"
)

// Section says how the entries that follow apply to a root. An entry replaces one of the same name.
type Section string

// The values are stored in bundles.
const (
	// SectionRoot has entries that keep their modification times.
	SectionRoot Section = "root"
	// SectionLayer is SectionRoot with the whiteouts of an OCI layer.
	SectionLayer Section = "layer"
	// SectionPackage has entries that get the time of the build.
	SectionPackage Section = "package"
	// sectionFormat1 is a whole bundle of format 1, which lists each entry once and after its directory.
	sectionFormat1 Section = ""
)

// Sink receives the parts of a root file system.
type Sink interface {
	BeginSection(Section) error
	// AddEntry reads header.Size bytes of content for a regular file.
	AddEntry(header *tar.Header, content io.Reader) error
	// AddFiles adds regular files with distinct names to a SectionRoot. It may read the batches concurrently.
	AddFiles(batches []Batch) error
}

// Batch is a series of entries. Contents is the concatenation of the regular files among them.
type Batch struct {
	Headers  []*tar.Header
	Contents io.Reader
}

// Source passes whole sections to a Sink.
type Source func(Sink) error

// WriteSource writes a bundle of format 2.
func WriteSource(ctx context.Context, w io.Writer, source Source) error {
	return writeArchive(w, func(archive *tar.Writer) error {
		sink := &archiveSink{ctx: ctx, archive: archive, buffer: make([]byte, copyBufferBytes)}
		if err := writeEntry(ctx, archive, formatFile, newContentEntry([]byte(sectionedFormatVersion)), sink.buffer); err != nil {
			return err
		}
		if err := source(sink); err != nil {
			return err
		}
		return archive.Close()
	})
}

type archiveSink struct {
	ctx     context.Context
	archive *tar.Writer
	buffer  []byte
}

func (s *archiveSink) BeginSection(section Section) error {
	return s.archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: string(section)})
}

func (s *archiveSink) AddEntry(header *tar.Header, content io.Reader) error {
	err := s.archive.WriteHeader(&tar.Header{
		Typeflag: header.Typeflag, Name: entryPrefix + strings.TrimSuffix(header.Name, "/"), Linkname: header.Linkname,
		Size: header.Size, Mode: header.Mode & 0o777, ModTime: header.ModTime, Format: tar.FormatPAX,
	})
	if err != nil || header.Typeflag != tar.TypeReg {
		return err
	}
	copiedBytes, err := io.CopyBuffer(s.archive, contextReader{s.ctx, content}, s.buffer)
	if err == nil && copiedBytes != header.Size {
		return fmt.Errorf("entry %q changed from %d to %d bytes while it was read", header.Name, header.Size, copiedBytes)
	}
	return err
}

func (s *archiveSink) AddFiles(batches []Batch) error {
	for _, batch := range batches {
		for _, header := range batch.Headers {
			if err := s.AddEntry(header, io.LimitReader(batch.Contents, header.Size)); err != nil {
				return err
			}
		}
	}
	return nil
}

// NewRootSource returns the source of a root that Assemble has created. The batches together list parents first.
func NewRootSource(batches ...Batch) Source {
	return func(sink Sink) error {
		if err := sink.BeginSection(SectionRoot); err != nil {
			return err
		}
		files := make([]Batch, len(batches))
		for index, batch := range batches {
			files[index].Contents = batch.Contents
			for _, header := range batch.Headers {
				if header.Typeflag == tar.TypeReg {
					files[index].Headers = append(files[index].Headers, header)
				} else if err := sink.AddEntry(header, nil); err != nil {
					return err
				}
			}
		}
		return sink.AddFiles(files)
	}
}

// addSection passes the tree to sink.
func (t tree) addSection(sink Sink, section Section) error {
	if err := sink.BeginSection(section); err != nil {
		return err
	}
	for name, file := range t.listSorted {
		if err := file.addTo(sink, name); err != nil {
			return err
		}
	}
	return nil
}

func (e entry) addTo(sink Sink, name string) error {
	header := e.newHeader(name)
	header.ModTime = modificationTime
	if e.kind != tar.TypeReg {
		return sink.AddEntry(header, nil)
	}
	content, err := e.open()
	if err != nil {
		return err
	}
	defer content.Close()
	return sink.AddEntry(header, content)
}

func (e entry) newHeader(name string) *tar.Header {
	header := &tar.Header{Typeflag: e.kind, Name: name, Linkname: e.target, Size: e.size, Mode: 0o644}
	if e.isExecutable {
		header.Mode = 0o755
	}
	return header
}
