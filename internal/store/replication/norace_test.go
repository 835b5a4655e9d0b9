//go:build !race

package replication_test

const isRaceDetectorEnabled = false
