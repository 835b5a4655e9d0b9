// Package manifestpb holds the stored forms of manifests and working sets.
package manifestpb

//go:generate protoc --go_out=. --go_opt=paths=source_relative manifest.proto
