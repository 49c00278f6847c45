package admin

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// DataFormat is the version of all that a node keeps in its data folder.
const DataFormat = 3

// claimData marks a data folder with its format, or refuses one of another. A
// node would take what it cannot read for corruption, and set it aside. The mark
// is the name of an empty file, so that it cannot itself be torn.
func claimData(folder string) error {
	mark := fmt.Sprint("format-", DataFormat)
	err := os.MkdirAll(folder, 0o700)
	files, _ := os.ReadDir(folder) // If it cannot be read, the node will say so.
	for _, file := range files {
		if name := file.Name(); name == mark {
			return nil
		} else if strings.HasPrefix(name, "format-") {
			return fmt.Errorf("%s has %s, and this program reads only %s: %s", folder, name, mark, remedy(name))
		}
	}
	return errors.Join(err, os.WriteFile(filepath.Join(folder, mark), nil, 0o600))
}

func remedy(mark string) string {
	if format, _ := strconv.Atoi(strings.TrimPrefix(mark, "format-")); format > DataFormat {
		return "upgrade it"
	}
	return "run the version that wrote it"
}
