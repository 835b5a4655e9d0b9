package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/burst-runtime/burst/internal/wire"
)

const (
	damagedDatabaseName = "raft.corrupt"
	// clusterMarkerPrefix and the cluster's ID name an empty file in the database directory, which stays readable when the database is not.
	clusterMarkerPrefix = "CLUSTER-"
)

func formatClusterMarker(directory *wire.StoreDirectory) string {
	return fmt.Sprintf("%s%016x", clusterMarkerPrefix, getClusterID(directory))
}

// saveClusterMarker may fail, because a full disk must not prevent a start. The next start repeats it.
func saveClusterMarker(config Config, db *database, directory *wire.StoreDirectory) {
	if getClusterID(directory) == 0 {
		return
	}
	if err := db.createMarker(formatClusterMarker(directory)); err != nil {
		config.Logger.Warn("the store database has no marker of its cluster", "error", err)
	}
}

// isDamagedDatabaseOf reports whether the damaged database belongs to the cluster of directory. One from before a restore has writes
// that the backup lacks. One of an earlier release has no marker, and counts unless the cluster was restored.
func isDamagedDatabaseOf(config Config, directory *wire.StoreDirectory) bool {
	names, err := config.FileSystem.List(getDamagedPath(config))
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, clusterMarkerPrefix) })
	return slices.Contains(names, formatClusterMarker(directory)) || err == nil && !hasMarker && directory.Identity.BackupId == 0
}

func getDamagedPath(config Config) string {
	return config.FileSystem.PathJoin(config.DataDirectory, damagedDatabaseName)
}

func hasDamagedDatabase(config Config) bool {
	_, err := config.FileSystem.Stat(getDamagedPath(config))
	return err == nil
}

// openOrReplaceDatabase opens the database. If it is damaged, it keeps the files under another name and
// starts empty. Such a store can only join its cluster, and never bootstraps one.
func openOrReplaceDatabase(ctx context.Context, config Config) (*database, error) {
	db, err := openDatabase(ctx, config)
	if errors.Is(err, syscall.EIO) { // The error may be transient.
		db, err = openDatabase(ctx, config)
	}
	if err == nil {
		return reinstateIfIntact(ctx, config, db)
	} else if !isDamage(err) {
		return nil, err
	}
	path := config.FileSystem.PathJoin(config.DataDirectory, databaseName)
	keptPath := getDamagedPath(config)
	if hasDamagedDatabase(config) {
		keptPath = config.FileSystem.PathJoin(keptPath, fmt.Sprint(databaseName, "-", time.Now().UnixNano()))
	}
	config.Logger.Error("store database is damaged; rebuilding it from the other stores", "error", err, "kept_at", keptPath)
	if err := config.FileSystem.Rename(path, keptPath); err != nil {
		return nil, fmt.Errorf("set aside damaged database %s: %w", path, err)
	}
	return openDatabase(ctx, config)
}

// reinstateIfIntact returns current, unless that is still empty and the database that was set aside now passes
// its verification, as it does once a disk works again.
func reinstateIfIntact(ctx context.Context, config Config, current *database) (*database, error) {
	if _, hasJoined := readValue(current, directoryKey); hasJoined || !hasDamagedDatabase(config) {
		return current, nil
	}
	keptPath := getDamagedPath(config)
	if contents, err := verifyDatabase(ctx, config, keptPath, math.MaxInt64); err != nil || contents.clusterVersion == 0 {
		config.Logger.Error("the database that was set aside is still unusable", "path", keptPath, "error", err)
		return current, nil
	}
	config.Logger.Warn("the database that was set aside is intact; using it again", "path", keptPath)
	if err := errors.Join(current.close(), config.FileSystem.RemoveAll(current.path)); err != nil {
		return nil, fmt.Errorf("delete empty database %s: %w", current.path, err)
	}
	if err := config.FileSystem.Rename(keptPath, current.path); err != nil {
		return nil, fmt.Errorf("reinstate database %s: %w", keptPath, err)
	}
	return openDatabase(ctx, config)
}

// isDamage reports whether an error from opening comes from the files' contents or their absence.
// Pebble does not mark every parse error as corruption, so this excludes the other causes.
func isDamage(err error) bool {
	var errno syscall.Errno
	isSystemError := errors.As(err, &errno) && errno != syscall.ENOENT && errno != syscall.EIO
	return !isSystemError && !errors.Is(err, errUnknownFormat) && !errors.Is(err, context.Canceled)
}

// reclaimDamagedDatabase deletes the damaged database once it is redundant, which is normally before the first
// snapshot has arrived. A rebuild therefore needs no more space than the store had.
func (e *engine) reclaimDamagedDatabase() {
	if !e.hasDamagedDatabase || !e.isDamagedDatabaseOwn || slices.ContainsFunc(e.orderedReplicas, func(r *replica) bool { return !r.isIntactElsewhere() }) {
		return
	}
	e.hasDamagedDatabase = false
	e.spawn(func() {
		err := e.config.FileSystem.RemoveAll(getDamagedPath(e.config))
		e.config.Logger.Info("deleted the damaged database, because intact stores hold every group", "error", err)
	})
}

// isIntactElsewhere reports whether every quorum of the group includes a recovered replica on a verified, undamaged store,
// and those replicas do not conflict.
func (r *replica) isIntactElsewhere() bool {
	intactCount, placement := 0, r.getPlacement()
	for _, id := range placement {
		store, report := r.engine.getReport(id), r.getReplicaReport(id)
		if !store.GetHasDamagedDatabase() && !store.GetHasUnverifiedRecords() && report.GetIsRecovered() && report.GetHasVoterData() {
			intactCount++
		}
	}
	return 2*intactCount >= len(placement) && len(r.listConflictingStores()) == 0
}
