package gateway

import (
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

const plainFileOnly = windows.O_FILE_FLAG_OPEN_REPARSE_POINT

func (sharedDisk) Times(path string) fileTimes {
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return fileTimes{}
	}
	const shared = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	file, err := windows.CreateFile(name, windows.FILE_READ_ATTRIBUTES, shared, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	if err != nil {
		return fileTimes{}
	}
	defer windows.CloseHandle(file)
	var basic struct { // FILE_BASIC_INFO
		_, _, written, changed windows.Filetime
		_                      uint64
	}
	if windows.GetFileInformationByHandleEx(file, windows.FileBasicInfo, (*byte)(unsafe.Pointer(&basic)), uint32(unsafe.Sizeof(basic))) != nil {
		return fileTimes{}
	}
	return fileTimes{written: time.Unix(0, basic.written.Nanoseconds()), moved: time.Unix(0, basic.changed.Nanoseconds())}
}
