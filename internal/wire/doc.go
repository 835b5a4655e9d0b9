// Package wire holds the protobuf messages and gRPC services that nodes exchange.
//
// Regenerating it needs protoc, protoc-gen-go and protoc-gen-go-grpc on PATH.
package wire

//go:generate sh -c "protoc --go_out=. --go_opt=paths=source_relative --go-grpc_out=. --go-grpc_opt=paths=source_relative *.proto"
