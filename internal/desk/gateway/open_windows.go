package gateway

import (
	"os"

	"golang.org/x/sys/windows"
)

const plainFileOnly = windows.O_FILE_FLAG_OPEN_REPARSE_POINT

func renameFile(from, to string) error { return os.Rename(from, to) }
