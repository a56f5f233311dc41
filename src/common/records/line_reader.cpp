#include "records/line_reader.h"

#include "base/wide_text.h"

namespace harborline::records {

LineReader::LineReader(const std::filesystem::path& path, const std::string& name, std::size_t most_bytes)
    : file_(path), name_(name.empty() ? file_.name() : name), most_bytes_(most_bytes) {
  if (path != "-" && std::filesystem::is_regular_file(path)) unpacker_.emplace(file_);
}

// Reads until there is a line ending, and returns the size of the whole lines.
std::size_t LineReader::fill(std::vector<char>& storage, std::size_t bytes) {
  std::size_t size = unfinished_.size();
  if (storage.size() < size) storage.resize(size);
  std::ranges::copy(unfinished_, storage.begin());
  while (true) {
    storage.resize(size + bytes);
    const std::span<char> space(storage.data() + size, bytes);
    const std::size_t count = unpacker_ ? unpacker_->read_some(space) : file_.read_some(space);
    bytes_read_ += count;
    ended_ = count == 0;
    const std::size_t ending = std::string_view(storage.data() + size, count).rfind('\n');
    if (ended_ || ending != std::string_view::npos) {
      storage.resize(size + count);
      return ended_ ? size : size + ending + 1;
    }
    size = std::min(size + count, most_bytes_ + bytes);
  }
}

void LineReader::split(std::string_view text, std::vector<Line>& lines) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (lines_read_ == 0) require_plain_text(text, name_);
  const char* const end = text.data() + text.size();
  while (!text.empty()) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    ++lines_read_;
    if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.find_first_not_of(" \t\r") != std::string_view::npos)
      lines.push_back({line, name_, lines_read_, bytes_read_ - unfinished_.size() - (end - line.data())});
  }
}

bool LineReader::next_block(LineBlock& block, std::size_t bytes) {
  block.lines.clear();
  while (block.lines.empty() && !ended_) {
    const std::size_t whole = fill(block.storage, bytes);
    unfinished_.assign(block.storage.begin() + static_cast<std::ptrdiff_t>(whole), block.storage.end());
    split({block.storage.data(), whole}, block.lines);
  }
  return !block.lines.empty();
}

std::optional<Line> LineReader::next() {
  if (next_in_current_ == current_.lines.size()) {
    next_in_current_ = 0;
    if (!next_block(current_)) return std::nullopt;
  }
  return current_.lines[next_in_current_++];
}

}  // namespace harborline::records
