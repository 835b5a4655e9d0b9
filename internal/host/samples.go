package host

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/delivery/manifest"
	"github.com/burst-runtime/burst/internal/transport"
	"github.com/burst-runtime/burst/internal/wire"
)

func (s service) GetFaultSample(_ context.Context, request *wire.FaultSampleRequest) (*wire.FaultSample, error) {
	version, err := chunk.HashFromBytes(request.Manifest)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "manifest: %v", err)
	}
	sample := &wire.FaultSample{}
	for _, page := range s.versions.GetSample(version) {
		sample.Nodes, sample.PageIndexes = append(sample.Nodes, uint32(page.Node)), append(sample.PageIndexes, page.Index)
	}
	return sample, nil
}

// fetchSample returns the fault sample of version that the host at address has.
func (h *Host) fetchSample(ctx context.Context, address string, version chunk.Hash) (pages []manifest.Page, err error) {
	client := wire.NewHostClient(h.config.Endpoint.Conn(address, transport.ClassFault))
	sample, err := client.GetFaultSample(ctx, &wire.FaultSampleRequest{Manifest: version[:]})
	for index := range min(len(sample.GetNodes()), len(sample.GetPageIndexes())) {
		pages = append(pages, manifest.Page{Node: manifest.NodeID(sample.Nodes[index]), Index: sample.PageIndexes[index]})
	}
	return pages, err
}
