#include "records/recording_lines.h"

#include <algorithm>

#include "records/arrival_order.h"
#include "records/report_reader.h"

namespace harborline::records {
namespace {

// Reads only the sender's fields where it can, since the objects take nine tenths of the time.
bool has_sender(const Line& line, RecordedReport& out) try {
  const std::size_t open = line.text.find('[');
  const std::size_t close = line.text.rfind(']');
  if (open >= close || close == std::string_view::npos ||
      line.text.find('[', open + 1) != std::string_view::npos) {
    parse_report(line, out);
    return true;
  }
  thread_local std::string text;
  parse_report({text.assign(line.text.substr(0, open + 1)).append(line.text.substr(close))}, out);
  return true;
} catch (const BrokenLine&) {
  return false;
}

}  // namespace

RecordingLines::RecordingLines(const std::filesystem::path& path, const std::string& name)
    : stream_(path, name) {
  if (path == "-" || !std::filesystem::is_regular_file(path)) return;
  file_.open(path, std::ios::binary);
  if (goes_back(path)) index_ = index_of(path);
  if (!index_.empty())
    fmt::print(stderr, "{}: it is not in order of arrival, so it is read in that order\n", stream_.name());
}

bool RecordingLines::goes_back(const std::filesystem::path& path) const {
  LineReader lines(path, name());
  ArrivalOrder order(name());
  RecordedReport recorded;
  while (const std::optional<Line> line = lines.next()) {
    if (has_sender(*line, recorded) && order.goes_back(recorded, line->number)) return true;
  }
  return false;
}

// A broken line stays after the line before it.
std::vector<RecordingLines::Entry> RecordingLines::index_of(const std::filesystem::path& path) const {
  LineReader lines(path, name());
  std::vector<Entry> index;
  RecordedReport recorded;
  WallTime arrives;
  while (const std::optional<Line> line = lines.next()) {
    if (has_sender(*line, recorded)) arrives = recorded.arrives;
    index.push_back({arrives, line->offset, line->text.size(), line->number});
  }
  std::ranges::stable_sort(index, {}, &Entry::arrives);
  return index;
}

bool RecordingLines::next_block(LineBlock& block, std::size_t bytes) {
  if (index_.empty()) return stream_.next_block(block, bytes);
  const std::size_t first = next_;
  std::size_t size = 0;
  for (; next_ < index_.size() && size < bytes; ++next_) size += index_[next_].size;
  block.storage.resize(size);
  block.lines.clear();
  char* text = block.storage.data();
  for (const Entry& entry : std::span(index_).subspan(first, next_ - first)) {
    file_.clear();
    if (!file_.seekg(static_cast<std::streamoff>(entry.offset))
             .read(text, static_cast<std::streamsize>(entry.size)))
      throw Error("{}: it changed while it was being read", name());
    block.lines.push_back({{text, entry.size}, name(), entry.number, entry.offset});
    text += entry.size;
  }
  indexed_bytes_read_ += size;
  return !block.lines.empty();
}

}  // namespace harborline::records
