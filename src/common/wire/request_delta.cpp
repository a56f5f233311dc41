#include "wire/request_delta.h"

#include <isa-l/crc.h>

#include <utility>

#include "wire/messages.h"
#include "wire/per_thread.h"
#include "wire/report_layout.h"
#include "wire/runs.h"

namespace harborline::wire {
namespace {

// An object's fields, as the columns of a table.
enum Field : std::uint8_t {
  kSource,  // In a delta only: which of the base's objects it is, counted from the one after the last used.
  kForm,
  kEast,
  kNorth,
  kSigma,
  kConfidence,
  kIdLow,
  kIdHigh,
  kVelocityEast,
  kVelocityNorth,
  kFacing,
  kBoxLength,
  kBoxWidth,
  kBoxHeight,
  kFieldCount,
};
static_assert(int{kFieldCount} == int{kColumnCount});

using Row = std::array<std::uint16_t, 16>;  // Padded to whole vectors. An absent field is zero.
using Shift = std::array<std::int16_t, 2>;
constexpr std::size_t kLongestObjectBytes = 20;
constexpr std::uint8_t kNew = UINT8_MAX;  // As a source.
// An object that is further than this from one of the base costs less as a new one.
constexpr int kFarthestMatch = static_cast<int>(8 * kOffsetStepsPerM);

// A request, taken apart.
struct Listing {
  std::uint64_t measured_us = 0;
  ByteView front;  // All that comes before the count of objects.
  std::size_t count = 0;
  std::array<Row, kMaxDetections> rows;
  ByteView tail;
};

template <class T>
T read(Reader& reader) {
  T value{};
  reader(value);
  return value;
}

void read_row(Reader& reader, Row& row) {
  row = {};
  const auto form = read<std::uint8_t>(reader);
  row[kForm] = form;
  reader(row[kEast], row[kNorth]);
  row[kSigma] = read<std::uint8_t>(reader);
  row[kConfidence] = read<std::uint8_t>(reader);
  if (form & kHasIdLow) reader(row[kIdLow]);
  if (form & kHasIdHigh) reader(row[kIdHigh]);
  if (form & kHasVelocity) reader(row[kVelocityEast], row[kVelocityNorth]);
  if (form & kHasHeading) row[kFacing] = read<std::uint8_t>(reader);
  if (!(form & kHasSize)) return;
  const auto box = read<std::uint32_t>(reader);
  row[kBoxLength] = box >> 2 * kSideBits;
  row[kBoxWidth] = box >> kSideBits & kLongestSide;
  row[kBoxHeight] = box & kLongestSide;
}

std::uint8_t* write_row(const Row& row, std::uint8_t* out) {
  const auto put = [&out](auto... values) {
    ((std::memcpy(out, &values, sizeof values), out += sizeof values), ...);
  };
  const auto byte = [&row](Field field) { return static_cast<std::uint8_t>(row[field]); };
  const std::uint8_t form = byte(kForm);
  put(form, row[kEast], row[kNorth], byte(kSigma), byte(kConfidence));
  if (form & kHasIdLow) put(row[kIdLow]);
  if (form & kHasIdHigh) put(row[kIdHigh]);
  if (form & kHasVelocity) put(row[kVelocityEast], row[kVelocityNorth]);
  if (form & kHasHeading) put(byte(kFacing));
  if (form & kHasSize)
    put((std::uint32_t{row[kBoxLength]} << kSideBits | row[kBoxWidth]) << kSideBits | row[kBoxHeight]);
  return out;
}

[[gnu::flatten]] bool take_apart(ByteView request, Listing& listing) {
  Reader reader(request);
  Request{}.head_fields(reader);
  reader(listing.measured_us);
  reader.take(kReportHeadBytes - sizeof listing.measured_us);
  listing.front = request.first(request.size() - reader.rest().size());
  listing.count = read<std::uint8_t>(reader);
  for (Row& row : std::span(listing.rows).first(listing.count)) read_row(reader, row);
  listing.tail = reader.rest();
  return reader.ok();
}

// Along one axis, at the mean of the two velocities.
int steps_moved(const Row& before, const Row& after, int axis, std::uint16_t elapsed_ms) {
  constexpr int kDivisor = static_cast<int>(2 * 1000 * kHundredths / kOffsetStepsPerM);
  return static_cast<std::int16_t>(before[kVelocityEast + axis] + after[kVelocityEast + axis]) * elapsed_ms /
         kDivisor;
}

// Steps from where the earlier one should be by now.
Shift surprise(const Row& before, const Row& after, std::uint16_t elapsed_ms) {
  const auto along = [&](int axis) {
    return static_cast<std::int16_t>(after[kEast + axis] - before[kEast + axis] -
                                     steps_moved(before, after, axis, elapsed_ms));
  };
  return {along(0), along(1)};
}

// Which of the base's objects each of a request's is. A wrong guess costs only bytes.
class Matching {
 public:
  Matching(const Listing& base, const Listing& listing)
      : elapsed_ms(static_cast<std::uint16_t>((listing.measured_us - base.measured_us) / 1000)),
        base_(base),
        listing_(listing) {
    match_by_id();
    // Some senders give no ids, or number each list afresh.
    if (2 * kept < listing.count) match_by_place();
  }

  std::uint16_t elapsed_ms;
  std::array<std::uint8_t, kMaxDetections> sources{};
  std::size_t kept = 0;
  Shift shift{};  // What all have moved by, since they are placed from a vehicle that moves.

 private:
  void match_by_id() {
    std::array<std::uint8_t, 1024> by_id;
    by_id.fill(kNew);
    for (std::size_t row = 0; row < base_.count; ++row) by_id[base_.rows[row][kIdLow] % by_id.size()] = row;
    const auto olds = std::span(base_.rows).first(base_.count);
    for (std::size_t row = 0; row < listing_.count; ++row) {
      const std::uint16_t id = listing_.rows[row][kIdLow];
      std::uint8_t& source = sources[row];
      source = listing_.rows[row][kForm] & kHasIdLow ? by_id[id % by_id.size()] : kNew;
      if (source == kNew || olds[source][kIdLow] == id) continue;
      const auto same = std::ranges::find(olds, id, [](const Row& old) { return old[kIdLow]; });
      source = same == olds.end() ? kNew : same - olds.begin();
    }
    settle();
  }

  void match_by_place() {
    shift = {};
    for (std::size_t row = 0; row < listing_.count; ++row) {
      int least = kFarthestMatch;
      sources[row] = kNew;
      for (std::size_t source = 0; source < base_.count; ++source) {
        if (base_.rows[source][kForm] != listing_.rows[row][kForm]) continue;
        if (const int far = distance(source, row); far < least)
          std::tie(least, sources[row]) = std::pair(far, source);
      }
    }
    settle();
  }

  int distance(std::size_t source, std::size_t row) const {
    const Shift off = surprise(base_.rows[source], listing_.rows[row], elapsed_ms);
    return std::abs(off[0] - shift[0]) + std::abs(off[1] - shift[1]);
  }

  // Takes the median shift, and gives up the matches that it leaves far apart.
  void settle() {
    std::array<std::array<std::int16_t, kMaxDetections>, 2> along;
    kept = 0;
    for (std::size_t row = 0; row < listing_.count; ++row) {
      if (sources[row] == kNew) continue;
      const Shift off = surprise(base_.rows[sources[row]], listing_.rows[row], elapsed_ms);
      along[0][kept] = off[0];
      along[1][kept++] = off[1];
    }
    if (kept == 0) return;
    for (const int axis : {0, 1}) {
      constexpr std::size_t kEnough = 15;
      const auto some = std::span(along[axis]).first(std::min(kept, kEnough));
      std::ranges::nth_element(some, some.begin() + std::ssize(some) / 2);
      shift[axis] = some[some.size() / 2];
    }
    for (std::size_t row = 0; row < listing_.count; ++row) {
      if (sources[row] == kNew || distance(sources[row], row) < kFarthestMatch) continue;
      sources[row] = kNew;
      --kept;
    }
  }

  const Listing& base_;
  const Listing& listing_;
};

// Eight at a time: a bit for each byte that differs from the base's, and then those bytes.
void write_front(ByteView base, ByteView front, Bytes& out) {
  out.push_back(front.size());
  for (std::size_t place = 0, mask = 0; place < front.size(); ++place) {
    if (place % 8 == 0) {
      mask = out.size();
      out.push_back(0);
    }
    if (front[place] == (place < base.size() ? base[place] : 0)) continue;
    out[mask] |= 1U << place % 8;
    out.push_back(front[place]);
  }
}

void read_front(ByteView base, Reader& reader, Bytes& front) {
  front.assign(base.begin(), base.end());
  front.resize(read<std::uint8_t>(reader));
  for (std::size_t first = 0; first < front.size(); first += 8) {
    for (unsigned mask = read<std::uint8_t>(reader); mask != 0; mask &= mask - 1) {
      const std::size_t place = first + std::countr_zero(mask);
      if (place >= front.size()) return reader.fail();
      reader(front[place]);
    }
  }
}

std::uint32_t checksum_of(ByteView request) { return crc32_gzip_refl(0, request.data(), request.size()); }

Columns& scratch_table(std::size_t rows) {
  auto& table = per_thread<Columns, struct TableRoom>();
  table.reset(rows);
  return table;
}

}  // namespace

void write_request_delta(ByteView base, ByteView request, Bytes& out) {
  Listing before;
  Listing after;
  take_apart(base, before);
  take_apart(request, after);
  Matching matching(before, after);
  Writer writer(out);
  writer(checksum_of(request));
  write_front(before.front, after.front, out);
  writer(static_cast<std::uint8_t>(after.count), Varint{matching.elapsed_ms}, Varint{matching.shift[0]},
         Varint{matching.shift[1]});
  const std::size_t are_new = out.size();
  out.resize(are_new + (after.count + 7) / 8);

  Columns& table = scratch_table(matching.kept);
  std::array<std::uint8_t, kMaxDetections * kLongestObjectBytes> added;
  std::uint8_t* added_end = added.data();
  for (std::size_t row = 0, kept = 0, expected = 0; row < after.count; ++row) {
    const std::size_t source = matching.sources[row];
    if (source == kNew) {
      out[are_new + row / 8] |= 1U << row % 8;
      added_end = write_row(after.rows[row], added_end);
      continue;
    }
    Row change;
    std::ranges::transform(after.rows[row], before.rows[source], change.begin(), std::minus{});
    change[kSource] = source - std::exchange(expected, source + 1);
    change[kFacing] = static_cast<std::uint8_t>(change[kFacing] + 128) - 128;
    const Shift off = surprise(before.rows[source], after.rows[row], matching.elapsed_ms);
    for (const int axis : {0, 1}) change[kEast + axis] = off[axis] - matching.shift[axis];
    for (std::size_t field = 0; field < kFieldCount; ++field) table[field][kept] = change[field];
    ++kept;
  }
  pack_rice(table, out);
  writer.append(added.data(), added_end - added.data());
  writer.append(after.tail.data(), after.tail.size());
}

[[gnu::flatten]] bool read_request_delta(ByteView base, ByteView delta, Bytes& request) {
  Listing before;
  if (!take_apart(base, before)) return false;
  Reader reader(delta);
  const auto checksum = read<std::uint32_t>(reader);
  read_front(before.front, reader, request);
  std::uint8_t count = 0;
  std::uint16_t elapsed_ms = 0;
  Shift shift{};
  reader(count, Varint{elapsed_ms}, Varint{shift[0]}, Varint{shift[1]});
  const ByteView are_new = reader.take((count + 7) / 8);
  if (!reader.ok()) return false;
  const auto is_new = [are_new](std::size_t row) { return (are_new[row / 8] >> row % 8 & 1) != 0; };
  std::size_t all_kept = 0;
  for (std::size_t row = 0; row < count; ++row) all_kept += is_new(row) ? 0 : 1;
  Columns& table = scratch_table(all_kept);
  unpack_rice(reader, table);

  request.push_back(count);
  const std::size_t first_object = request.size();
  request.resize(first_object + count * kLongestObjectBytes);
  std::uint8_t* end = request.data() + first_object;
  for (std::size_t row = 0, kept = 0, expected = 0; row < count; ++row) {
    Row now{};
    if (is_new(row)) {
      read_row(reader, now);
    } else {
      const std::size_t source = static_cast<std::uint16_t>(expected + table[kSource][kept]);
      if (source >= before.count) return false;
      const Row& old = before.rows[source];
      for (std::size_t field = kForm; field < kFieldCount; ++field)
        now[field] = old[field] + table[field][kept];
      for (const int axis : {0, 1})
        now[kEast + axis] += steps_moved(old, now, axis, elapsed_ms) + shift[axis];
      expected = source + 1;
      ++kept;
    }
    end = write_row(now, end);
  }
  request.resize(end - request.data());
  request.insert(request.end(), reader.rest().begin(), reader.rest().end());
  return reader.ok() && checksum_of(request) == checksum;
}

}  // namespace harborline::wire
