#include "wire/delta.h"

#include <bit>
#include <cstring>
#include <utility>

#include "base/prefetch.h"
#include "base/vectorised.h"
#include "wire/packing.h"
#include "wire/per_thread.h"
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
  auto& script = per_thread<Script, struct ScriptRoom>();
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

template <class T>
using Block [[gnu::vector_size(Columns::kBlockRows * sizeof(T))]] = T;
using Values = Block<std::uint16_t>;

Values block_at(const std::uint16_t* first) {
  Values block;
  std::memcpy(&block, first, sizeof block);
  return block;
}

// What a block of positions has moved by, at the mean of two velocities.
Values moved(Values old_velocity, Values velocity, std::int16_t gain) {
  const auto sum = __builtin_convertvector(std::bit_cast<Block<std::int16_t>>(old_velocity + velocity),
                                           Block<std::int32_t>);
  return __builtin_convertvector((sum * gain + 0x8000) >> 16, Values);
}

// out = in + sign x prediction, modulo the column's range. A position is predicted from the mean of the two
// velocities, and any other value is predicted to stay. Stretches are short, so it takes whole blocks, and
// leaves the rows past the end as it found them.
template <int kSign>
void apply_prediction(const Frame& base, const Frame& frame, Stretch stretch, const Columns& in,
                      std::size_t in_row, Columns& out, std::size_t out_row) {
  constexpr std::uint16_t kHalfTurn = kSign < 0 ? 128 : 0;  // A difference is signed, and a heading is not.
  const std::int16_t gain = motion_gain(base, frame);
  const std::size_t base_stride = base.columns.stride();
  const std::size_t in_stride = in.stride();
  const std::size_t out_stride = out.stride();
  for (std::size_t row = 0; row < stretch.count; row += Columns::kBlockRows) {
    const auto within =
        Block<std::int16_t>{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<std::int16_t>(stretch.count - row);
    const std::uint16_t* olds = base.columns[0] + stretch.base_row + row;
    const std::uint16_t* ins = in[0] + in_row + row;
    std::uint16_t* outs = out[0] + out_row + row;
#pragma GCC unroll 16
    for (std::size_t column = 0; column < kColumnCount; ++column) {
      Values predicted = block_at(olds + column * base_stride);
      if (column == kXLow || column == kYLow) {
        const Column axis = column == kXLow ? kVelocityX : kVelocityY;
        predicted += moved(block_at(olds + axis * base_stride),
                           block_at(frame.columns[axis] + stretch.row + row), gain);
      }
      Values result = block_at(ins + column * in_stride) + (kSign < 0 ? -predicted : predicted);
      if (column == kHeading) result = ((result + kHalfTurn) & 0xFF) - kHalfTurn;
      result = within ? result : block_at(outs + column * out_stride);
      std::memcpy(outs + column * out_stride, &result, sizeof result);
    }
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

void read_tables(Reader& reader, Script& script, bool is_rice) {
  if (is_rice) {
    unpack_rice(reader, script.added);
    return unpack_rice(reader, script.kept);
  }
  const ByteView start = reader.rest().first(std::min(reader.rest().size(), kRunsFollow.size()));
  const bool runs = std::ranges::equal(start, kRunsFollow);
  if (runs) reader.take(kRunsFollow.size());
  for (Columns* table : {&script.added, &script.kept}) (runs ? unpack_runs : unpack)(reader, *table);
}

// All but the tables.
HARBORLINE_VECTORISED const Script& write_edits(const Frame& base, const Frame& frame, Bytes& out) {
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
        apply_prediction<-1>(base, frame, stretch, frame.columns, stretch.row, script.kept, kept_row);
      });
  return script;
}

}  // namespace

void write_delta(const Frame& base, const Frame& frame, Bytes& out, std::size_t runs_above_bytes) {
  write_tables(write_edits(base, frame, out), runs_above_bytes, out);
}

void write_rice_delta(const Frame& base, const Frame& frame, Bytes& out) {
  const Script& script = write_edits(base, frame, out);
  pack_rice(script.added, out);
  pack_rice(script.kept, out);
}

HARBORLINE_VECTORISED void read_delta(const Frame& base, Reader& reader, Frame& frame, bool is_rice) {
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
  read_tables(reader, script, is_rice);
  frame.columns.reset(rows);
  std::array<std::uint16_t, kColumnCount> previous{};
  walk(
      script.edits,
      [&](std::size_t row, std::size_t added_row) {
        for (std::size_t column = 0; column < kColumnCount; ++column)
          frame.columns[column][row] = previous[column] += script.added[column][added_row];
      },
      [&](Stretch stretch, std::size_t kept_row) {
        apply_prediction<+1>(base, frame, stretch, script.kept, kept_row, frame.columns, stretch.row);
      });
}

}  // namespace harborline::wire
