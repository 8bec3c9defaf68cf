package node

import "testing"

func TestMetricsShowHowFarSlotsAndBackupsAreBehind(t *testing.T) {
	n := nodeWithRows(t)
	for _, series := range []string{"last_backup_timestamp_seconds", "slot_lag_seconds", "archive_lag_seconds"} {
		n.awaitMetric(series, 0, 0)
	}
	taken := float64(n.backedUp().Manifests[0].Taken.Unix())
	n.awaitMetric("last_backup_timestamp_seconds", taken, taken)

	n.run("SELECT pg_create_logical_replication_slot('idle', 'pgoutput')")
	n.awaitMetric("slot_lag_seconds", 0.2, 1e6)
	n.awaitMetric("archive_lag_seconds", 0, 0)
	n.run("SELECT pg_drop_replication_slot('idle')")
	n.awaitMetric("slot_lag_seconds", 0, 0)

	n.archiveTo(openArchive(t, t.TempDir()))
	n.awaitMetric("archive_lag_seconds", 1e-9, 1e6)
}
