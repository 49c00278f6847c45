package files

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAFileInNewFoldersOutlastsAPowerCut(t *testing.T) {
	disk := vfs.NewCrashableMem()
	if err := errors.Join(MakeDir(disk, "/firm/identities/"), Touch(disk, "/firm/identities/key")); err != nil {
		t.Fatal(err)
	}
	if has, err := Exists(disk.CrashClone(vfs.CrashCloneCfg{}), "/firm/identities/key"); !has {
		t.Errorf("it is gone (%v)", err)
	}
}
