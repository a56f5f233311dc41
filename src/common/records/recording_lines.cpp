#include "records/recording_lines.h"

#include <algorithm>

#include "records/report_reader.h"

namespace harborline::records {
namespace {

// A file is read twice only if these few lines are out of order. ArrivalOrder refuses what they miss.
constexpr std::uint64_t kSamples = 256;

bool parses(const Line& line, RecordedReport& out) try {
  parse_report(line, out);
  return true;
} catch (const BrokenLine&) {
  return false;
}

}  // namespace

RecordingLines::RecordingLines(const std::filesystem::path& path, const std::string& name)
    : stream_(path, name) {
  if (path == "-" || !std::filesystem::is_regular_file(path)) return;
  file_.open(path, std::ios::binary);
  if (may_go_back(std::filesystem::file_size(path))) index_ = index_of(path);
  if (!index_.empty())
    fmt::print(stderr, "{}: it is not in order of arrival, so it is read in that order\n", stream_.name());
}

bool RecordingLines::may_go_back(std::uint64_t file_bytes) {
  constexpr std::streamsize kLongestSample = 1 << 17;
  std::string text(kLongestSample, '\0');
  RecordedReport recorded;
  WallTime latest;
  for (std::uint64_t sample = 0; sample < kSamples; ++sample) {
    file_.clear();
    file_.seekg(static_cast<std::streamoff>(file_bytes * sample / kSamples)).ignore(kLongestSample, '\n');
    if (!(file_ >> std::ws).getline(text.data(), kLongestSample) || !parses({text.c_str()}, recorded))
      continue;
    if (recorded.arrives < latest - ArrivalOrder::kSlack) return true;
    latest = std::max(latest, recorded.arrives);
  }
  return false;
}

// A broken line stays after the line before it.
std::vector<RecordingLines::Entry> RecordingLines::index_of(const std::filesystem::path& path) const {
  LineReader lines(path, name());
  ArrivalOrder order(lines.name());
  std::vector<Entry> index;
  bool goes_back = false;
  RecordedReport recorded;
  WallTime arrives;
  while (const std::optional<Line> line = lines.next()) {
    if (line->text.size() > kMaxLineBytes) return {};  // It was cut short, so later offsets are unknown.
    if (parses(*line, recorded)) {
      arrives = recorded.arrives;
      goes_back = goes_back || order.goes_back(recorded, line->number);
    }
    index.push_back({arrives, line->offset, line->text.size(), line->number});
  }
  if (!goes_back) return {};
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
