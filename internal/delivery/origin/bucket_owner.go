package origin

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/burst-runtime/burst/internal/delivery/chunk"
	"github.com/burst-runtime/burst/internal/wire"
)

// Each cluster that keeps chunks below a prefix has an owner object there, named by its ID. Only a sole owner collects.
// A cluster may join other owners only if the prefix holds its versions, as after a restore or an upgrade. Nothing in
// the bucket shows whether another owner still runs, so only an operator deletes a cluster's owner object.
const (
	// unknownOwner stands for whoever wrote chunks without an owner object, such as a cluster of an earlier release.
	unknownOwner = "unknown"
	// ownerListLifetime is how long the status relies on a listing that has no other owner. A sweep never does.
	ownerListLifetime = time.Minute
	// maxProbedVersionCount bounds the search for a version of this cluster.
	maxProbedVersionCount = 32
)

// ownerList is a listing that included this cluster.
type ownerList struct {
	others   []string
	listTime time.Time
}

// refusalError is a refusal that no retry changes.
type refusalError struct{ error }

func (e refusalError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}

func (b *bucket) getOwnerPrefix() string { return b.prefix + "/owners/" }

func (b *bucket) formatOwnerURL(owner string) string {
	return fmt.Sprintf("s3://%s/%s%s", b.name, b.getOwnerPrefix(), owner)
}

func (b *bucket) listOwners(ctx context.Context) (owners []string, err error) {
	for object, err := range b.listObjects(ctx, b.getOwnerPrefix()) {
		if err != nil {
			return nil, err
		}
		owners = append(owners, path.Base(object.Key))
	}
	return owners, nil
}

// checkNoOtherCluster fails if owners, which does not include this cluster, names one.
func (b *bucket) checkNoOtherCluster(owners []string) error {
	index := slices.IndexFunc(owners, func(owner string) bool { return owner != unknownOwner && !isRestoreOwner(owner) })
	if index < 0 {
		return nil
	}
	return refusalError{fmt.Errorf("--origin %s belongs to cluster %s; give each cluster its own prefix, or delete %s if that cluster will never run again",
		b.getLocation(), owners[index], b.formatOwnerURL(owners[index]))}
}

// checkOwnership returns a warning if another owner prevents collection. It also fails while the bucket cannot be listed.
func (b *bucket) checkOwnership(ctx context.Context) (warning string, err error) {
	if problem := b.listingProblem.Load(); problem != nil {
		return "", *problem
	}
	known := b.owners.Load()
	if known == nil || len(known.others) > 0 || time.Since(known.listTime) > ownerListLifetime {
		listCtx, cancel := context.WithTimeout(ctx, bucketTimeout)
		defer cancel()
		if current, err := b.claimPrefix(listCtx); err == nil {
			known = current
		} else if known == nil || errors.As(err, new(refusalError)) {
			return "", err
		} else if isPermanentRefusal(err) || time.Since(known.listTime) > 2*ownerListLifetime { // The scrubber of a large bucket lists it far less often.
			return "", describeListingProblem(err)
		}
	} else if err := b.checkMajorityLocation(ctx); errors.As(err, new(refusalError)) {
		return "", err
	}
	if len(known.others) == 0 {
		return "", nil
	}
	var urls []string
	for _, owner := range known.others {
		urls = append(urls, b.formatOwnerURL(owner))
	}
	return fmt.Sprintf("no chunk is collected, because another cluster has used %s; if it will never run again, delete %s", b.getLocation(), strings.Join(urls, " and ")), nil
}

// claimPrefix lists the owners, and adds this cluster to them if it is absent and may use the prefix.
func (b *bucket) claimPrefix(ctx context.Context) (*ownerList, error) {
	clusterID, err := b.config.Endpoint.WaitForClusterID(ctx)
	if err != nil {
		return nil, err
	}
	self := fmt.Sprintf("%016x", clusterID)
	if err := b.checkMajorityLocation(ctx); err != nil {
		return nil, err
	}
	owners, err := b.listOwners(ctx)
	if err == nil && !slices.Contains(owners, self) {
		b.owners.Store(nil)
		if err = b.addOwner(ctx, self); err == nil {
			owners, err = b.listOwners(ctx)
		}
	}
	if err == nil && slices.ContainsFunc(owners, isRestoreOwner) {
		if err = b.removeRestoreOwner(ctx, b.config.DataDirectory); err == nil {
			owners, err = b.listOwners(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	b.writeRecord() // The store may have started during an outage.
	current := &ownerList{others: slices.DeleteFunc(owners, func(owner string) bool { return owner == self }), listTime: time.Now()}
	b.owners.Store(current)
	return current, nil
}

func (b *bucket) hasChunks(ctx context.Context) (bool, error) {
	for _, err := range b.listObjects(ctx, b.getChunkPrefix()) {
		return err == nil, err
	}
	return false, nil
}

// prepareRestore records the unknown owner of chunks that precede a restore. The restored cluster could not tell
// them from its own, and would collect those of a source that runs an earlier release.
func (b *bucket) prepareRestore(ctx context.Context) error {
	// This object precedes the chunks of a restore onto an empty prefix, which the other stores' restores then find.
	markerKey := b.prefix + "/restored"
	hasChunks, err := b.hasChunks(ctx)
	if err != nil {
		return err
	} else if !hasChunks {
		return b.putObject(ctx, markerKey, nil)
	}
	if hasMarker, err := b.hasObject(ctx, markerKey); err != nil || hasMarker {
		return err
	}
	if owners, err := b.listOwners(ctx); err != nil || len(slices.DeleteFunc(owners, isRestoreOwner)) > 0 {
		return err
	}
	return b.putObject(ctx, b.getOwnerPrefix()+unknownOwner, nil)
}

func (b *bucket) addOwner(ctx context.Context, self string) error {
	// The owners are listed last. Another store of this cluster writes the owner object before any chunk.
	hasChunks, err := b.hasChunks(ctx)
	if err != nil {
		return err
	}
	stored, err := listStoredVersions(ctx, b.config, nil)
	if err != nil {
		return err
	}
	owners, err := b.listOwners(ctx)
	if err != nil || slices.Contains(owners, self) {
		return err
	}
	if len(stored.Versions) > 0 {
		err = b.findAnyVersion(ctx, stored.Versions, self)
	} else if err = b.checkNoOtherCluster(owners); err == nil && hasChunks {
		err = b.putObject(ctx, b.getOwnerPrefix()+unknownOwner, nil)
	}
	if err != nil {
		return err
	}
	return b.putObject(ctx, b.getOwnerPrefix()+self, nil)
}

func (b *bucket) findAnyVersion(ctx context.Context, versions []*wire.Version, self string) error {
	for _, version := range versions[:min(len(versions), maxProbedVersionCount)] {
		hash, err := chunk.HashFromBytes(version.Manifest)
		if err == nil {
			_, err = b.readAnyKey(ctx, hash)
		}
		if !errors.Is(err, chunk.ErrNotFound) {
			return err
		}
	}
	return refusalError{fmt.Errorf("--origin %s holds none of this cluster's versions; restore the previous value, or give those versions up by creating the empty object %s",
		b.getLocation(), b.formatOwnerURL(self))}
}
