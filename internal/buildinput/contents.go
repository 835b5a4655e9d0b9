package buildinput

import (
	"context"
	"io"

	"github.com/burst-runtime/burst/internal/delivery/manifest"
)

// readaheadChunkCount is how many chunks are fetched at once. A package has thousands of small files, so
// the readahead crosses their boundaries.
const readaheadChunkCount = 32

type piece struct {
	data []byte
	err  error
}

// contentReader reads the concatenation of a manifest's files.
type contentReader struct {
	pieces chan chan piece
	piece
	close context.CancelFunc
}

func openContents(ctx context.Context, tree *manifest.Manifest, files []manifest.NodeID) *contentReader {
	readerCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	r := &contentReader{pieces: make(chan chan piece, readaheadChunkCount), close: cancel}
	go func() {
		defer close(r.pieces)
		for _, file := range files {
			for offset := int64(0); offset < tree.Node(file).Size; offset += int64(tree.ChunkSize()) {
				result := make(chan piece, 1)
				select {
				case r.pieces <- result:
					go func() { result <- readPiece(ctx, tree, file, offset) }()
				case <-readerCtx.Done():
					return
				}
			}
		}
	}()
	return r
}

func readPiece(ctx context.Context, tree *manifest.Manifest, file manifest.NodeID, offset int64) piece {
	length := min(int64(tree.ChunkSize()), tree.Node(file).Size-offset)
	chunkIndex, found := tree.FindChunk(manifest.Page{Node: file, Index: uint32(offset / manifest.PageSize)})
	if !found {
		return piece{data: make([]byte, length)}
	}
	data, err := tree.ReadChunk(ctx, nil, chunkIndex)
	if err != nil {
		return piece{err: err}
	}
	return piece{data: data[:length]}
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	if len(r.data) == 0 && r.err == nil {
		result, isOpen := <-r.pieces
		if !isOpen {
			return 0, io.EOF
		}
		r.piece = <-result
	}
	byteCount := copy(buffer, r.data)
	r.data = r.data[byteCount:]
	return byteCount, r.err
}
