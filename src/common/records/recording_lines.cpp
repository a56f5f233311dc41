#include "records/recording_lines.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <fstream>

#include "records/report_reader.h"
#include "records/timeline.h"

namespace harborline::records {

class RecordingLines::Source {
 public:
  Source(const std::filesystem::path& path, const std::string& name) : stream(path, name) {}
  virtual ~Source() = default;

  // Adds about `bytes` to an empty block, or nothing at the end. The lines' texts need only have their sizes.
  virtual void fill(ArrivingLines& block, std::size_t bytes) = 0;

  LineReader stream;
  std::optional<std::uint64_t> total_bytes;
};

namespace {

// A pipe's window. A larger one mends more disorder, and takes more memory.
constexpr std::size_t kWindowLines = 100'000;
constexpr std::size_t kWindowBytes = 64 << 20;
// A live pipe's line waits this long for those that show where it belongs. `drive` reads further ahead.
constexpr Duration kLiveDelay = 400ms;
constexpr Duration kLivePoll = 100ms;
// So many lines in a row that are too late for the service show that a pipe has gone back. In a live one,
// fewer may be what one stalled link had queued.
constexpr Duration kTooLate = 2 * kClockTolerance;
constexpr int kMostLate = 5;
constexpr int kMostLateLive = 600;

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

// Finds a sender whose `arrives` were rounded to whole seconds. Played so, its reports would come in bursts,
// and no guess can undo that where its clock may be wrong too.
class Rounding {
 public:
  bool is_shown_by(WallTime measured, WallTime arrives) {
    if (arrives.time_since_epoch() % 1s != 0s) {
      *this = {};
    } else if (arrives != last_ && abs(arrives - measured) % 1s != 0s) {
      last_ = arrives;
      ++seconds_;
    }
    is_far_ |= seconds_ > 0 && abs(arrives - measured) > kClockTolerance;
    return is_far_ && seconds_ >= kSeconds;
  }

 private:
  // In a row. A stalled link may well give up all that it has queued on one whole second.
  static constexpr int kSeconds = 3;

  WallTime last_;
  int seconds_ = 0;
  bool is_far_ = false;
};

// Gathers the dates of lines, and puts the lines in order.
class Dates {
 public:
  explicit Dates(Arrivals arrivals) : arrivals_(arrivals) {}

  // The line's number among those that have dates. A broken line takes that of the line before it.
  std::size_t add(const Line& line) {
    if (has_sender(line, recorded_)) {
      const auto sender = senders_.try_emplace(recorded_.vehicle, senders_.size()).first->second;
      const WallTime measured = recorded_.report.measured;
      const bool is_given = arrivals_ == Arrivals::kUsed && recorded_.arrives != measured;
      if (is_given && roundings_[sender].is_shown_by(measured, recorded_.arrives)) {
        throw Error(
            "{}:{}: this vehicle's \"arrives\" are rounded to whole seconds, which would get honest vehicles "
            "flagged. Give --ignore-arrives to go by \"t\" and the order of the lines",
            line.file, line.number);
      }
      lines_.push_back({is_given ? recorded_.arrives : measured, sender, is_given});
    }
    return forgotten_ + std::max<std::size_t>(lines_.size(), 1) - 1;
  }

  void keep_last(std::size_t count) {
    const std::size_t surplus = lines_.size() - std::min(count, lines_.size());
    lines_.erase(lines_.begin(), lines_.begin() + static_cast<std::ptrdiff_t>(surplus));
    forgotten_ += surplus;
  }

  // Sets each entry's arrival. It sorts them, and says so, only if time would otherwise go back by much.
  bool put_in_order(auto& entries) const {
    const std::vector<WallTime> arrivals = arrivals_of(lines_);
    WallTime latest;
    bool goes_back = false;
    for (auto& entry : entries) {
      if (entry.date >= forgotten_ && !arrivals.empty()) entry.arrives = arrivals[entry.date - forgotten_];
      goes_back |= entry.arrives < latest - kClockTolerance;
      latest = std::max(latest, entry.arrives);
    }
    if (goes_back) std::ranges::stable_sort(entries, {}, [](const auto& entry) { return entry.arrives; });
    return goes_back;
  }

 private:
  Arrivals arrivals_;
  RecordedReport recorded_;
  absl::flat_hash_map<std::string, std::uint32_t> senders_;
  std::vector<DatedLine> lines_;
  absl::flat_hash_map<std::uint32_t, Rounding> roundings_;  // By sender.
  std::size_t forgotten_ = 0;
};

class IndexedFile final : public RecordingLines::Source {
 public:
  IndexedFile(const std::filesystem::path& path, Arrivals arrivals, const std::string& name)
      : Source(path, name), file_(path, std::ios::binary) {
    Dates dates(arrivals);
    while (const std::optional<Line> line = stream.next())
      index_.push_back({dates.add(*line), line->offset, line->text.size(), line->number});
    total_bytes = stream.bytes_read();
    if (dates.put_in_order(index_))
      fmt::print(stderr, "{}: it is not in order of arrival, so it is read in that order\n", stream.name());
  }

  void fill(ArrivingLines& block, std::size_t bytes) override {
    for (; next_ < index_.size() && block.storage.size() < bytes; ++next_) {
      const Entry& entry = index_[next_];
      const std::size_t size = block.storage.size();
      block.storage.resize(size + entry.size);
      read(entry, block.storage.data() + size);
      block.lines.push_back(
          {{block.storage.data() + size, entry.size}, stream.name(), entry.number, entry.offset});
      block.arrivals.push_back(now_ = std::max(now_, entry.arrives));
    }
  }

 private:
  struct Entry {
    std::size_t date = 0;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    std::uint64_t number = 0;
    WallTime arrives;
  };

  void read(const Entry& entry, char* text) {
    // A seek would throw away what the stream has read ahead.
    constexpr std::uint64_t kLineEndingBytes = 2;
    if (entry.offset >= position_ && entry.offset <= position_ + kLineEndingBytes) {
      for (; position_ < entry.offset; ++position_) file_.get();
    } else {
      file_.seekg(static_cast<std::streamoff>(entry.offset));
    }
    if (!file_.read(text, static_cast<std::streamsize>(entry.size)))
      throw Error("{}: it changed while it was being read", stream.name());
    position_ = entry.offset + entry.size;
  }

  std::ifstream file_;
  std::uint64_t position_ = 0;
  std::vector<Entry> index_;
  std::size_t next_ = 0;
  WallTime now_;
};

class Pipe final : public RecordingLines::Source {
 public:
  Pipe(const std::filesystem::path& path, Arrivals arrivals, const std::string& name,
       RecordingLines::Pace pace)
      : Source(path, name), is_live_(pace == RecordingLines::kLive), dates_(arrivals) {}

  void fill(ArrivingLines& block, std::size_t bytes) override {
    while (due_ == 0 && (!ended_ || !window_.empty())) refill();
    for (; due_ > 0 && block.storage.size() < bytes; --due_, window_.pop_front()) {
      const Entry& entry = window_.front();
      refuse_if_gone_back(entry);
      window_bytes_ -= entry.text.size();
      block.storage.insert(block.storage.end(), entry.text.begin(), entry.text.end());
      block.lines.push_back({entry.text, stream.name(), entry.number});
      block.arrivals.push_back(now_ = std::max(now_, entry.arrives));
    }
  }

 private:
  struct Entry {
    std::size_t date = 0;
    std::string text;
    std::uint64_t number = 0;
    Instant read_at;
    WallTime arrives;
  };

  bool is_full() const { return window_.size() >= kWindowLines || window_bytes_ >= kWindowBytes; }

  // Reads until the window is full, or a live pipe has run dry, and decides which lines are due.
  void refill() {
    const Instant poll_ends = read_clocks().mono + kLivePoll;
    while (!ended_ && !is_full()) {
      if (is_live_ && !window_.empty() && !stream.await(poll_ends - read_clocks().mono)) break;
      const std::optional<Line> line = stream.next();
      ended_ = !line;
      if (!line) break;
      window_.push_back({dates_.add(*line), std::string(line->text), line->number, read_clocks().mono});
      window_bytes_ += line->text.size();
    }
    // Lines that have left the window still show whose clocks are right.
    dates_.keep_last(window_.size() + kWindowLines / 2);
    dates_.put_in_order(window_);
    const auto is_recent = [now = read_clocks().mono](const Entry& entry) {
      return now - entry.read_at < kLiveDelay;
    };
    due_ = ended_      ? window_.size()
           : is_full() ? (window_.size() + 1) / 2
                       : std::ranges::find_if(window_, is_recent) - window_.begin();
  }

  void refuse_if_gone_back(const Entry& entry) {
    late_ = entry.arrives < now_ - kTooLate ? late_ + 1 : 0;
    if (late_ < (is_live_ ? kMostLateLive : kMostLate)) return;
    throw Error(
        "{}:{}: the recording has gone back {:.1f} s, which is too far to put in order in a pipe or a "
        "compressed file. "
        "Save it to a file, unpacked, and read that",
        stream.name(), entry.number, seconds(now_ - entry.arrives));
  }

  const bool is_live_;
  Dates dates_;
  std::deque<Entry> window_;
  std::size_t window_bytes_ = 0;
  std::size_t due_ = 0;  // At the window's front.
  bool ended_ = false;
  WallTime now_;
  int late_ = 0;
};

}  // namespace

RecordingLines::RecordingLines(const std::filesystem::path& path, Arrivals arrivals, const std::string& name,
                               Pace pace) {
  if (path != "-" && std::filesystem::is_regular_file(path) && !Unpacker(InputFile(path)).is_packed()) {
    source_ = std::make_unique<IndexedFile>(path, arrivals, name);
  } else {
    source_ = std::make_unique<Pipe>(path, arrivals, name, pace);
  }
}

RecordingLines::RecordingLines(RecordingLines&&) noexcept = default;
RecordingLines::~RecordingLines() = default;

const std::string& RecordingLines::name() const { return source_->stream.name(); }

std::optional<std::uint64_t> RecordingLines::total_bytes() const { return source_->total_bytes; }

bool RecordingLines::next_block(ArrivingLines& block, std::size_t bytes) {
  block.lines.clear();
  block.storage.clear();
  block.arrivals.clear();
  source_->fill(block, bytes);
  const char* text = block.storage.data();
  for (Line& line : block.lines) {
    line.text = {text, line.text.size()};
    text += line.text.size();
  }
  bytes_read_ += block.storage.size();
  return !block.lines.empty();
}

}  // namespace harborline::records
