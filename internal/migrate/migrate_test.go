package migrate

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"example.com/relay/internal/storage/files"
)

func TestAFolderIsMarkedOrRefused(t *testing.T) {
	for marks, refusal := range map[string]string{
		"":                  "",
		"format-3":          "",
		"format-4":          "",
		"format-3 format-4": "",
		"format-5":          "upgrade it",
		"format-4 format-5": "upgrade it",
		"format-2":          "run the version that wrote it",
		"format-x":          "run the version that wrote it",
	} {
		disk, want := vfs.NewMem(), []string{Mark}
		for name := range strings.FieldsSeq(marks) {
			if err := disk.MkdirAll("data", 0o700); err != nil {
				t.Fatal(err)
			}
			if err := files.Touch(disk, "data/"+name); err != nil {
				t.Fatal(err)
			}
		}
		err := mark(disk, "data")
		if refusal != "" {
			want = strings.Fields(marks)
		}
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%q: got %v, want %q", marks, err, refusal)
		}
		if names, _ := disk.List("data"); !slices.Equal(slices.Sorted(slices.Values(names)), want) {
			t.Errorf("%q: the folder has %v, want %v", marks, names, want)
		}
	}
}

func TestAFolderThatCannotBeListedIsNeitherMarkedNorPassedOver(t *testing.T) {
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList {
			return syscall.EIO
		}
		return nil
	}))
	if marking, converting := mark(disk, "data"), convertHistoryIn(disk, "data/replica/state", "L", nil); marking == nil || converting == nil {
		t.Errorf("marking gives %v, and converting %v", marking, converting)
	}
}
