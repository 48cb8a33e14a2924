package gateway

import "golang.org/x/sys/windows"

const plainFileOnly = windows.O_FILE_FLAG_OPEN_REPARSE_POINT
