package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/tidewater-clearing/tidewater/internal/storage/disk"
	"github.com/tidewater-clearing/tidewater/internal/storage/record"
)

// An archive's lists say what was wrong with the files that it has read. They say nothing of a copy of those files, such as a
// restored backup, which may have a flipped bit or lack a folder. A scrub takes hours to find that, and an operator deletes the
// original as soon as the archive says that it is whole.
//
// So an archive keeps a file that holds its own identity, which no copy shares. If that doesn't match, the list of unsigned
// heights is dropped. Every height then counts as unsigned, until a repair has read its block and found the signatures.

const identityFile = "identity"

// keepsList ends an identity if there must be a list of bundles. Without that list nothing shows which are lost, so the directory
// counts as a copy. Earlier builds kept none.
const keepsList = 1

// unreadFile is there from then until the files that are no blocks have been read too.
const unreadFile = "unread"

// IsUnreadCopy reports whether an archive's shelves were such a copy when it was opened.
func (s *Store) IsUnreadCopy() bool { return s.isUnreadCopy }

// MarkRead says that all their files have been checked.
func (s *Store) MarkRead() error { return s.removeFile(unreadFile) }

// doubtIfCopied drops an archive's list of unsigned heights unless the directory is the one that was last opened. It writes
// the identity last, so that a crash can't lose the doubt, and at every start, so that an older file which is written over this
// one doesn't match.
func (s *Store) doubtIfCopied() error {
	path := filepath.Join(s.directory, identityFile)
	lacksList := isLost(s.loadList(&gapList{name: s.bundled.name}))
	original, err := s.holdsOwnIdentity(path, lacksList)
	if err != nil && !isLost(err) {
		return err
	}
	if !original {
		if err := s.removeList(&s.unsigned); err != nil {
			return err
		}
	}
	unread := filepath.Join(s.directory, unreadFile)
	if !original && Exists(s.fs, s.directory) {
		if err := disk.WriteFile(s.fs, unread, nil); err != nil {
			return err
		}
	}
	_, err = disk.ReadFile(s.fs, unread)
	s.isUnreadCopy = !errors.Is(err, fs.ErrNotExist)
	s.bundled.unsaved = lacksList
	if err := s.saveList(&s.bundled); err != nil {
		return err
	}
	return disk.Replace(s.fs, path, func(w io.Writer) error {
		identity, err := s.fs.Identify(path + disk.UnfinishedSuffix)
		if err == nil {
			encoded, _ := binary.Append(nil, binary.LittleEndian, identity)
			_, err = w.Write(record.Append(nil, kindIdentity, encoded, []byte{keepsList}))
		}
		return err
	})
}

func (s *Store) holdsOwnIdentity(path string, lacksList bool) (bool, error) {
	contents, err := s.readSingleRecord(path)
	if err != nil {
		return false, err
	}
	var held disk.Identity
	if size, err := binary.Decode(contents, binary.LittleEndian, &held); err != nil || size < len(contents) && lacksList {
		return false, ErrCorrupt
	}
	actual, err := s.fs.Identify(path)
	return err == nil && held.Matches(actual), err
}
