package spill

import (
	"bytes"
	"os"
	"testing"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

func TestAFileIsEncryptedNamelessAndBounded(t *testing.T) {
	folder := &Folder{Path: t.TempDir(), Room: func() int64 { return 3000 }}
	file, err := folder.Create(nil)
	if err != nil {
		t.Fatal(err)
	}
	const secret = "a customer's name"
	count := 0
	rows := func() ([]types.Value, error) {
		count++
		if count%100 == 0 {
			return nil, nil
		}
		return []types.Value{types.NewString(secret)}, nil
	}
	run, err := file.Write(rows)
	if err != nil {
		t.Fatal(err)
	}
	stored := make([]byte, file.size)
	if _, err := file.file.ReadAt(stored, 0); err != nil || bytes.Contains(stored, []byte(secret)) {
		t.Errorf("the file has its rows in the clear, or cannot be read: %v", err)
	}
	if names, _ := os.ReadDir(folder.Path); len(names) > 0 {
		t.Errorf("the folder has %v", names)
	}
	if row, err := run.Next(); err != nil || row[0].Str() != secret {
		t.Errorf("the first row is %v: %v", row, err)
	}
	if _, err := file.Write(rows); err == nil || sqlerr.From(err).Code != sqlerr.DiskFull {
		t.Errorf("a run beyond the folder's room gave %v", err)
	}
	file.Close()
	if folder.Used() != 0 {
		t.Errorf("%d bytes are still counted", folder.Used())
	}
}
