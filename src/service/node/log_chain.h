// Tells a log's entries from bytes that only look like them. An entry holds vehicles' bytes as they came, and
// outlasts its first page when a later turn writes over that. So any page but a file's first may be a
// stranger's, with a sound checksum. An entry is believed for its place or for its seal, never for its looks.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "node/data_file.h"
#include "node/entry_layout.h"

namespace harborline::node {

// What parses as an entry, and where. store.proto explains the last two, which are zero if it has none.
struct PlacedEntry {
  std::size_t file = 0;
  std::size_t file_bytes = 0;
  std::size_t begin = 0;
  std::size_t end = 0;
  std::uint64_t serial = 0;
  std::uint64_t first_word = 0;
  std::uint64_t seal = 0;
  std::uint64_t word_beyond = 0;
};

// The first eight bytes of a page. In an entry they are its checksum.
std::uint64_t first_word_of(ByteView page);

// Whether a release that seals nothing was the last to open the log.
enum class LastUser : std::uint8_t { kSealing, kEarlierRelease };

// The indexes of those that the log wrote, by their serials. `found` is in the order of the files' pages.
// Throws Corruption if it wrote a later one, and the way to that is damaged.
std::map<std::uint64_t, std::size_t> believed_among(std::span<const PlacedEntry> found, LastUser last_user);

template <class Entry>
struct ParsedEntry : PlacedEntry {
  Entry entry;
};

// All that parse, whether or not they are to be believed.
template <class Entry>
std::vector<ParsedEntry<Entry>> parse_pages(std::span<const Bytes> files) {
  std::vector<ParsedEntry<Entry>> found;
  for (std::size_t file = 0; file < files.size(); ++file) {
    for (std::size_t offset = 0; offset < files[file].size();) {
      const ByteView rest = ByteView(files[file]).subspan(offset);
      Entry entry;
      const std::size_t size = unwrap(rest, entry);
      PlacedEntry place{file,           files[file].size(),
                        offset,         offset + std::max(whole_pages(size), kPageBytes),
                        entry.serial(), first_word_of(rest)};
      if constexpr (requires { entry.seal(); }) {
        place.seal = entry.seal();
        place.word_beyond = entry.word_beyond();
      }
      offset = place.end;
      if (size > 0) found.push_back({place, std::move(entry)});
    }
  }
  return found;
}

// The log's own entries, by their serials. Throws Corruption.
template <class Entry>
std::map<std::uint64_t, ParsedEntry<Entry>> entries_in(std::span<const Bytes> files, LastUser last_user) {
  std::vector<ParsedEntry<Entry>> found = parse_pages<Entry>(files);
  std::map<std::uint64_t, ParsedEntry<Entry>> entries;
  for (const auto& [serial, index] :
       believed_among(std::vector<PlacedEntry>(found.begin(), found.end()), last_user))
    entries.emplace(serial, std::move(found[index]));
  return entries;
}

}  // namespace harborline::node
