#include "wire/delta.h"

#include <utility>

#include "base/prefetch.h"
#include "wire/packing.h"
#include "wire/runs.h"

namespace harborline::wire {
namespace {

// Stands where the first table's mask of planes would, and is no valid mask.
constexpr std::array<std::uint8_t, 4> kRunsFollow{0xFF, 0xFF, 0xFF, 0xFF};

// Walking both frames in order of id: objects that left, then objects that came, then objects in both.
struct Edit {
  std::size_t dropped = 0;
  std::size_t added = 0;
  std::size_t kept = 0;
};

struct Script {
  std::vector<Edit> edits;
  Columns added;  // Each row less the added row before it.
  Columns kept;   // Each row less its prediction from the base.
};

// Reused, so that a delta allocates nothing.
Script& scratch() {
  thread_local Script script;
  script.edits.clear();
  return script;
}

void size_columns(Script& script) {
  Edit total;
  for (const Edit& edit : script.edits) total = {0, total.added + edit.added, total.kept + edit.kept};
  script.added.reset(total.added);
  script.kept.reset(total.kept);
}

void match(std::span<const std::uint32_t> before, std::span<const std::uint32_t> after,
           std::vector<Edit>& edits) {
  std::size_t from = 0;
  std::size_t to = 0;
  while (to < after.size()) {
    Edit& edit = edits.emplace_back();
    while (to < after.size() && (from == before.size() || before[from] != after[to])) {
      if (from < before.size() && before[from] < after[to]) {
        ++from, ++edit.dropped;
      } else {
        ++to, ++edit.added;
      }
    }
    const auto kept = after.subspan(to);
    edit.kept = std::ranges::mismatch(kept, before.subspan(from)).in1 - kept.begin();
    from += edit.kept;
    to += edit.kept;
  }
}

// Steps of position for each step of (old + new velocity), in 65,536ths. Past half a second it saturates.
std::int16_t motion_gain(const Frame& base, const Frame& frame) {
  static_assert(kPositionStepsPerM == 2 * kVelocityStepsPerMps);
  const std::int64_t elapsed_us = std::clamp<Duration>(frame.head.time - base.head.time, 0us, 499ms).count();
  return static_cast<std::int16_t>(elapsed_us * 0x10000 / 1'000'000);
}

// Objects that are in both frames, at these rows.
struct Stretch {
  std::size_t base_row = 0;
  std::size_t row = 0;
  std::size_t count = 0;
};

// out = in + sign x prediction, modulo the column's range. A position is predicted from the mean of the two
// velocities, and any other value is predicted to stay.
template <int kSign>
void apply_prediction(const Frame& base, const Frame& frame, Stretch stretch, std::size_t column,
                      const std::uint16_t* __restrict in, std::uint16_t* __restrict out) {
  const std::uint16_t* old = base.columns[column] + stretch.base_row;
  if (column == kXLow || column == kYLow) {
    const Column axis = column == kXLow ? kVelocityX : kVelocityY;
    const std::uint16_t* old_velocity = base.columns[axis] + stretch.base_row;
    const std::uint16_t* velocity = frame.columns[axis] + stretch.row;
    const std::int16_t gain = motion_gain(base, frame);
    for (std::size_t row = 0; row < stretch.count; ++row) {
      const int moved = (static_cast<std::int16_t>(old_velocity[row] + velocity[row]) * gain + 0x8000) >> 16;
      out[row] = in[row] + kSign * (old[row] + moved);
    }
  } else if (column == kHeading) {
    constexpr int kHalfTurn = kSign < 0 ? 128 : 0;  // A difference is signed, and a heading is not.
    for (std::size_t row = 0; row < stretch.count; ++row)
      out[row] = ((in[row] + kSign * old[row] + kHalfTurn) & 0xFF) - kHalfTurn;
  } else {
    for (std::size_t row = 0; row < stretch.count; ++row) out[row] = in[row] + kSign * old[row];
  }
}

// Calls on_added(row, row among the added) and on_kept(stretch, first row among the kept), in order.
void walk(const std::vector<Edit>& edits, auto on_added, auto on_kept) {
  Stretch stretch;
  std::size_t added = 0;
  for (const Edit& edit : edits) {
    for (std::size_t count = 0; count < edit.added; ++count) on_added(stretch.row++, added++);
    stretch.base_row += edit.dropped;
    stretch.count = edit.kept;
    on_kept(stretch, stretch.row - added);
    stretch.base_row += edit.kept;
    stretch.row += edit.kept;
  }
}

// The number of rows that the edits make.
std::size_t read_edits(Reader& reader, std::size_t base_rows, std::vector<Edit>& edits) {
  const auto up_to = [&](std::size_t& left) -> std::size_t {
    const std::uint64_t count = reader.varint();
    if (count > left) reader.fail();
    if (!reader.ok()) return 0;
    left -= count;
    return count;
  };
  std::size_t edits_left = kMaxSceneObjects;
  std::size_t room = kMaxSceneObjects;
  std::size_t rows = 0;
  edits.resize(up_to(edits_left));
  for (Edit& edit : edits) {
    edit = {up_to(base_rows), up_to(room), up_to(base_rows)};
    rows += edit.added + edit.kept;
  }
  if (rows > kMaxSceneObjects) reader.fail();
  return rows;
}

void write_tables(const Script& script, std::size_t runs_above_bytes, Bytes& out) {
  const std::size_t start = out.size();
  pack(script.added, out);
  pack(script.kept, out);
  const std::size_t end = out.size();
  if (end <= runs_above_bytes) return;
  Writer{out}(kRunsFollow);
  pack_runs(script.added, out);
  pack_runs(script.kept, out);
  if (out.size() - end >= end - start) return out.resize(end);
  out.erase(out.begin() + static_cast<std::ptrdiff_t>(start), out.begin() + static_cast<std::ptrdiff_t>(end));
}

void read_tables(Reader& reader, Script& script) {
  const ByteView start = reader.rest().first(std::min(reader.rest().size(), kRunsFollow.size()));
  const bool runs = std::ranges::equal(start, kRunsFollow);
  if (runs) reader.take(kRunsFollow.size());
  for (Columns* table : {&script.added, &script.kept}) (runs ? unpack_runs : unpack)(reader, *table);
}

}  // namespace

void write_delta(const Frame& base, const Frame& frame, Bytes& out, std::size_t runs_above_bytes) {
  prefetch(std::span(base.ids));
  prefetch(base.columns.values());
  Script& script = scratch();
  match(base.ids, frame.ids, script.edits);
  size_columns(script);
  Writer writer(out);
  writer.varint(script.edits.size());
  for (const Edit& edit : script.edits) {
    for (const std::size_t count : {edit.dropped, edit.added, edit.kept}) writer.varint(count);
  }
  std::array<std::uint16_t, kColumnCount> previous{};
  walk(
      script.edits,
      [&](std::size_t row, std::size_t added_row) {
        writer.varint(frame.ids[row] - (row > 0 ? frame.ids[row - 1] : 0));
        for (std::size_t column = 0; column < kColumnCount; ++column) {
          const std::uint16_t value = frame.columns[column][row];
          script.added[column][added_row] = value - std::exchange(previous[column], value);
        }
      },
      [&](Stretch stretch, std::size_t kept_row) {
        for (std::size_t column = 0; column < kColumnCount; ++column) {
          apply_prediction<-1>(base, frame, stretch, column, frame.columns[column] + stretch.row,
                               script.kept[column] + kept_row);
        }
      });
  write_tables(script, runs_above_bytes, out);
}

void read_delta(const Frame& base, Reader& reader, Frame& frame) {
  Script& script = scratch();
  const std::size_t rows = read_edits(reader, base.ids.size(), script.edits);
  if (!reader.ok()) return;
  frame.ids.resize(rows);
  walk(
      script.edits,
      [&](std::size_t row, std::size_t) {
        frame.ids[row] = (row > 0 ? frame.ids[row - 1] : 0) + reader.varint();
      },
      [&](Stretch stretch, std::size_t) {
        std::copy_n(base.ids.data() + stretch.base_row, stretch.count, frame.ids.data() + stretch.row);
      });
  size_columns(script);
  read_tables(reader, script);
  frame.columns.reset(rows);
  std::array<std::uint16_t, kColumnCount> previous{};
  walk(
      script.edits,
      [&](std::size_t row, std::size_t added_row) {
        for (std::size_t column = 0; column < kColumnCount; ++column)
          frame.columns[column][row] = previous[column] += script.added[column][added_row];
      },
      [&](Stretch stretch, std::size_t kept_row) {
        for (std::size_t column = 0; column < kColumnCount; ++column) {
          apply_prediction<+1>(base, frame, stretch, column, script.kept[column] + kept_row,
                               frame.columns[column] + stretch.row);
        }
      });
}

}  // namespace harborline::wire
