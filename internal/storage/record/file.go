package record

import (
	"errors"
	"io"
	"os"
)

// A File is a Source that is open only for reading, and no longer grows.
type File struct {
	*io.SectionReader
	file *os.File
}

// OpenFile opens a file of the real disk.
func OpenFile(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{io.NewSectionReader(file, 0, info.Size()), file}, nil
}

// Close does nothing with nil.
func (f *File) Close() {
	if f != nil {
		f.file.Close()
	}
}
