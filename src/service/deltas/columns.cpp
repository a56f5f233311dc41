#include "deltas/columns.h"

#include <tuple>
#include <utility>

#include "base/vectorised.h"
#include "judge/stored_dossier.h"

namespace harborline::deltas {
namespace {

// A pair's row. One with no run is no longer than kShortPair.
enum PairColumn : std::uint8_t { kKinds, kPairPlace = 2, kPairVelocity = 4, kLength = 7, kShortPair = 13 };
// A pair that is this many steps from where an old one should be is taken for another.
constexpr Number kPairGate = 32;

enum TrackColumn : std::uint8_t {
  kId,
  kPlace,
  kVelocity = 3,
  kSides = 5,  // From here on each is a byte.
  kHeading = 8,
  kTraits,
  kAffirmed,
  kDenied,
  kAge,
  kTrackSize
};

// A place of a last list moves by up to this many steps each way, or is gone.
constexpr int kReach = 7;
constexpr std::int64_t kNoMove = 32;
constexpr std::int64_t kTrackStepsPerPlace = 5;
constexpr int kCourseBits = 14;
constexpr std::uint16_t kMostPlaces = 1024;
constexpr std::uint32_t kGone = 2 * kReach + 1;

constexpr Ids<3> kDriftIds;
constexpr Ids<2> kPairSourceIds{kDriftIds.end()};  // By whether an old row is left.
constexpr Ids<> kSkippedId{kPairSourceIds.end()};
constexpr Ids<2> kOldSizeIds{kSkippedId.end()};  // By whether it has a run.
constexpr Ids<3> kSizeIds{kOldSizeIds.end()};
constexpr Ids<7, ColumnModel::kPairColumns> kPairIds{kSizeIds.end()};
constexpr Ids<ColumnModel::kPairColumns, kLeadWidths> kLeadIds{kPairIds.end()};
constexpr Ids<2 * kNoMove> kEastIds{kLeadIds.end()};
constexpr Ids<2 * kNoMove> kNorthIds{kEastIds.end()};
constexpr Ids<> kAddedId{kNorthIds.end()};
constexpr Ids<> kGapId{kAddedId.end()};
constexpr Ids<8> kBandIds{kGapId.end()};
constexpr Ids<> kMsId{kBandIds.end()};
constexpr Ids<> kCountId{kMsId.end()};
constexpr Ids<> kTrackSourceId{kCountId.end()};
constexpr Ids<4> kSeenIds{kTrackSourceId.end()};
constexpr Ids<2, 3, 3> kBeliefIds{kSeenIds.end()};
constexpr Ids<kTrackSize> kNewTrackIds{kBeliefIds.end()};
constexpr Ids<2, 2, 2, kTrackSize> kTrackIds{kNewTrackIds.end()};
static_assert(kTrackIds.end() <= kColumnContexts);

// An index, and then four bits to check it by.
Number hash_of_place(Number east, Number north) {
  return (east * 0x9E3779B1 + north * 0x85EBCA77) >> (28 - kCourseBits);
}

Number distance(Number one, Number other) { return std::min(one - other, other - one); }

// To the nearest step. A filter that corrects a velocity corrects the place with it.
Number travel(Number old_velocity, Number velocity, Number ms) {
  constexpr std::int64_t kMsPerStep = 500;  // At one step of velocity.
  constexpr std::int64_t kCorrectionMs = 250;
  const std::int64_t product = std::int64_t{signed_of(old_velocity)} * signed_of(ms) +
                               kCorrectionMs * signed_of(velocity - old_velocity);
  return static_cast<Number>((product + (product < 0 ? -kMsPerStep : kMsPerStep) / 2) / kMsPerStep);
}

Number pair_place(std::span<const Number> old, std::span<const Number> now, Drift drift, std::size_t axis) {
  return old[kPairPlace + axis] + travel(old[kPairVelocity + axis], now[kPairVelocity + axis], drift.ms) -
         drift.moved.at(axis);
}

// Where the pair was in the old column, and its size there, which is 0 if it is new.
std::pair<std::size_t, std::size_t> find_pair(std::span<const Number> now, Drift drift,
                                              std::span<const Number> old) {
  for (std::size_t at = 0; at < old.size() && now.size() >= kShortPair;) {
    const auto row = old.subspan(at, judge::numbers_in_first_pair(old.subspan(at)));
    if (row.size() >= kShortPair && (row[kKinds] ^ now[kKinds]) % 8 == 0 &&
        distance(pair_place(row, now, drift, 0), now[kPairPlace]) < kPairGate &&
        distance(pair_place(row, now, drift, 1), now[kPairPlace + 1]) < kPairGate)
      return {at, row.size()};
    at += row.size();
  }
  return {};
}

// It doesn't branch on how long each number is, which nothing foretells.
bool unpack_signed(ByteView bytes, Numbers& out) {
  out.resize(bytes.size());
  Number* number = out.data();
  std::uint64_t value = 0;
  std::uint64_t faults = 0;
  std::uint64_t shift = 0;
  for (const std::uint64_t byte : bytes) {
    value |= (byte & 0x7F) << shift % 64;
    faults |= value >> 32 | ((byte - 1) >> 8 & shift) | (shift + 3) >> 5;
    *number = static_cast<Number>(value);
    const std::uint64_t goes_on = 0 - (byte >> 7);
    number += goes_on + 1;
    value &= goes_on;
    shift = (shift + 7) & goes_on;
  }
  out.resize(number - out.data());
  for (Number& each : out) each = unzigzag(each);
  return (faults | shift) == 0;
}

// A row gives its id and place from the row before. Here they stand alone.
bool unpack_tracks(ByteView bytes, Numbers& out) {
  out.resize(bytes.size() + kTrackSize);
  std::array<Number, kVelocity> last{};
  Number* row = out.data();
  for (const std::uint8_t *at = bytes.data(), *end = at + bytes.size(); at != end; row += kTrackSize) {
    for (std::size_t column = 0; column < kSides; ++column) {
      if (!take_varint(at, end, row[column])) return false;
      if (column != kId) row[column] = unzigzag(row[column]);
      if (column < kVelocity) row[column] = last.at(column) += row[column];
    }
    if (end - at < kTrackSize - kSides) return false;
    std::copy_n(std::exchange(at, at + kTrackSize - kSides), kTrackSize - kSides, row + kSides);
  }
  out.resize(row - out.data());
  return true;
}

void pack_tracks(const Numbers& numbers, Bytes& out) {
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const std::size_t column = index % kTrackSize;
    const Number last = column < kVelocity && index >= kTrackSize ? numbers[index - kTrackSize] : 0;
    if (column >= kSides) {
      out.push_back(numbers[index]);
    } else {
      put_varint(column == kId ? numbers[index] - last : zigzag(numbers[index] - last), out);
    }
  }
}

// The new places that no old one has yet taken. Each old one is compared with them all at once.
class FreePlaces {
 public:
  explicit FreePlaces(const Numbers& places) : blocks_((places.size() + kLanes - 1) / kLanes) {
    for (std::size_t index = 0; index < blocks_ * kLanes; ++index) {
      const bool is_real = index < places.size();
      east_[index] = static_cast<std::int16_t>(is_real ? places[index] >> 8 : kTaken);
      north_[index] = static_cast<std::int16_t>(is_real ? places[index] & 255 : 0);
    }
  }

  // Takes the place that `old` has most likely moved to, and returns the two symbols for that.
  std::pair<std::uint32_t, std::uint32_t> take(Number old) {
    const auto old_east = static_cast<std::int16_t>(old >> 8);
    const auto old_north = static_cast<std::int16_t>(old & 255);
    std::uint16_t best = UINT16_MAX;
    for (std::size_t first = 0; first < blocks_ * kLanes; first += kLanes) {
#pragma GCC unroll 1
      for (std::uint16_t lane = 0; lane < kLanes; ++lane) {
        const auto off = static_cast<std::int16_t>(apart(east_[first + lane], old_east) +
                                                   apart(north_[first + lane], old_north));
        best = std::min<std::uint16_t>(best, std::min<std::int16_t>(off, kReach + 1) * kMostPlaces + lane +
                                                 static_cast<std::uint16_t>(first));
      }
    }
    if (best / kMostPlaces > kReach) return {kGone, 0};
    const std::size_t index = best % kMostPlaces;
    return {zigzag(std::exchange(east_[index], kTaken) - old_east), zigzag(north_[index] - old_north)};
  }

  bool is_free(std::size_t index) const { return east_[index] != kTaken; }

 private:
  static constexpr std::size_t kLanes = 32;
  static constexpr std::int16_t kTaken = 1024;

  static std::int16_t apart(std::int16_t one, std::int16_t other) {
    return static_cast<std::int16_t>(std::max(one, other) - std::min(one, other));
  }

  std::size_t blocks_;
  alignas(kCacheLineBytes) std::array<std::int16_t, kMostPlaces> east_;
  std::array<std::int16_t, kMostPlaces> north_;
};

// For each old place, its move east and then north. What is left of `now` is new.
HARBORLINE_VECTORISED void find_moves(const Numbers& old, Numbers& now, std::uint8_t* moves) {
  std::array<std::uint16_t, kMostPlaces + 1> movers;
  std::size_t mover_count = 0;
  std::size_t kept = 0;
  std::size_t next = 0;
  now.push_back(UINT32_MAX);
  // Most stay where they are. This merge doesn't branch on that.
  for (std::uint16_t index = 0; index < old.size();) {
    const Number from = old[index];
    const Number to = now[next];
    movers[mover_count] = index;
    now[kept] = to;
    mover_count += static_cast<std::size_t>(from < to);
    kept += static_cast<std::size_t>(to < from);
    index += static_cast<std::uint16_t>(from <= to);
    next += static_cast<std::size_t>(to <= from);
  }
  now.pop_back();
  now.erase(now.begin() + static_cast<std::ptrdiff_t>(kept), now.begin() + static_cast<std::ptrdiff_t>(next));
  std::fill_n(moves, 2 * old.size(), 0);
  FreePlaces free(now);
  for (const std::size_t index : std::span(movers).first(mover_count))
    std::tie(moves[2 * index], moves[2 * index + 1]) = free.take(old[index]);
  std::size_t added = 0;
  for (std::size_t index = 0; index < now.size(); ++index) {
    now[added] = now[index];
    added += free.is_free(index) ? 1 : 0;
  }
  now.resize(added);
}

}  // namespace

bool unpack(Column column, ByteView bytes, Numbers& out) {
  if (column == Column::kTracks) return unpack_tracks(bytes, out);
  if (column == Column::kBytes) {
    out.assign(bytes.begin(), bytes.end());
    return true;
  }
  if (column == Column::kPlaces) {
    out.resize(bytes.size() / 2);
    for (std::size_t index = 0; index < out.size(); ++index)
      out[index] = bytes[2 * index] << 8 | bytes[2 * index + 1];
    return bytes.size() % 2 == 0 && out.size() <= kMostPlaces && std::ranges::is_sorted(out);
  }
  return unpack_signed(bytes, out);
}

void pack(Column column, const Numbers& numbers, Bytes& out) {
  if (column == Column::kTracks) return pack_tracks(numbers, out);
  for (const Number number : numbers) {
    if (column == Column::kPlaces) out.push_back(number >> 8);
    if (column == Column::kSigned || column == Column::kPairs) {
      put_varint(zigzag(number), out);
    } else {
      out.push_back(number);
    }
  }
}

template <class Coder>
void ColumnModel::code_plain(Coder& coder, std::size_t first_id, const Numbers& old, Numbers& now) {
  const Number count = code(coder, first_id, now.size(), old.size());
  for (std::size_t index = 0; index < count; ++index) {
    if constexpr (!Coder::kEncodes) now.emplace_back();
    now[index] = code(coder, first_id + 1 + index % (kPlainContexts - 1), now[index],
                      index < old.size() ? old[index] : 0);
  }
}

// Each row names the stretch of the old column that it follows from.
template <class Coder>
void ColumnModel::code_pairs(Coder& coder, Drift drift, const Numbers& old, Numbers& now) {
  enum Source : std::uint8_t { kNext, kLater, kNone, kEnd };
  drift = {code(coder, kDriftIds(0), drift.ms),
           {code(coder, kDriftIds(1), drift.moved[0]), code(coder, kDriftIds(2), drift.moved[1])}};
  Row rest(old);
  for (std::size_t at = 0;;) {
    std::size_t size = 0;
    std::size_t skipped = 0;
    std::size_t old_size = 0;
    if constexpr (Coder::kEncodes) {
      size = std::min(judge::numbers_in_first_pair(Row(now).subspan(at)), kPairColumns);
      std::tie(skipped, old_size) = find_pair(Row(now).subspan(at, size), drift, rest);
    }
    const Source found = size == 0 ? kEnd : old_size == 0 ? kNone : skipped > 0 ? kLater : kNext;
    const Number source = code(coder, kPairSourceIds(rest.empty()), found);
    if (source == kEnd) return;
    if (source == kLater) skipped = code(coder, kSkippedId(), skipped);
    if (source != kNone) {
      Decoder::require(skipped + kShortPair <= rest.size());
      const bool has_cues = rest[skipped + kLength] != 0 && rest[skipped + kKinds] % 8 == 0;
      old_size = code(coder, kOldSizeIds(has_cues), old_size, kShortPair);
      Decoder::require(old_size >= kShortPair && skipped + old_size <= rest.size());
    }
    size = code(coder, kSizeIds(std::min<std::size_t>(old_size / kShortPair, 2)), size, kShortPair);
    Decoder::require(size >= (old_size > 0 ? kShortPair : 1) && size <= kPairColumns);
    if constexpr (!Coder::kEncodes) now.resize(at + size);
    code_pair(coder, drift, rest.subspan(skipped, old_size), std::span(now).subspan(at, size));
    rest = rest.subspan(skipped + old_size);
    at += size;
  }
}

template <class Coder>
void ColumnModel::code_pair(Coder& coder, Drift drift, Row old, std::span<Number> now) {
  std::array<Number, kPairColumns> guesses{};
  std::array<Number, kPairColumns> steps{};
  std::size_t kind = 0;
  if (!old.empty()) {
    std::copy_n(old.begin(), std::min(old.size(), kPairColumns), guesses.begin());
    kind = 1 + (old.size() > kShortPair ? 2 : 0) + (now.size() > kShortPair ? 1 : 0);
    // The longer a run, the less one look moves its means.
    if (kind == 4) kind += (old[kLength] > 250 ? 1 : 0) + (old[kLength] > 950 ? 1 : 0);
  }
  for (std::size_t column = 0; column < now.size(); ++column) {
    if (column == kPairPlace && !old.empty()) column = kPairVelocity;
    Context& context = coder.book()[kPairIds(column >= old.size() ? 0 : kind, column)];
    Number& step = steps[column];
    // Several cues follow one thing, and the numbers before them go back to zero.
    // A new run is much like the vehicle's last.
    const auto hint_by = [&](std::size_t twin) {
      return column >= old.size() && twin == 0 ? last_run_[column]
             : column < kShortPair             ? 0 - guesses[column]
                                               : steps[std::min(twin, column)];
    };
    const Number hint = hint_by(context.likely.twin);
    step = now[column] - guesses[column];
    code_step(coder, context, step, hint, column >= old.size() ? kLeadIds(column, 0) : 0);
    now[column] = guesses[column] + step;
    if (coder.book().learning == Learning::kNone || column <= kShortPair || zigzag(step) < kShortSteps)
      continue;
    if (step == hint_by(context.leading.twin)) {
      context.twin_votes = std::min(context.twin_votes + 4, 16);
    } else if (context.twin_votes > 0) {
      --context.twin_votes;
    } else {
      const std::size_t twin = std::find(&steps[kShortPair], &step, step) - steps.data();
      if (twin < column || step == last_run_[column]) context.leading.twin = twin < column ? twin : 0;
    }
  }
  for (std::size_t axis = 0; axis < 2 && !old.empty(); ++axis) {
    Number& place = now[kPairPlace + axis];
    place = code(coder, kPairIds(kind, kPairPlace + axis), place, pair_place(old, now, drift, axis));
  }
  if (now.size() > 2 * std::size_t{kShortPair}) std::ranges::copy(now, last_run_.begin());
}

void ColumnModel::chart_courses(const Numbers& tracks) {
  constexpr std::int64_t kVelocityStepsPerStep = 5;  // In a round.
  constexpr std::int64_t kMargin = 2;
  constexpr std::int64_t kOrigin = kTrackStepsPerPlace << 32;  // So that division rounds down.
  // Where a track was during its last round, on one axis.
  struct Way {
    Way(Number place, Number velocity)
        : length(std::clamp(signed_of(velocity) / kVelocityStepsPerStep, 1 - kNoMove, kNoMove - 1)),
          least(kOrigin + signed_of(place) - std::max<std::int64_t>(length, 0)),
          most(least + std::abs(length)),
          first((least - kMargin + kTrackStepsPerPlace / 2) / kTrackStepsPerPlace),
          last((most + kMargin + kTrackStepsPerPlace / 2) / kTrackStepsPerPlace) {}
    std::uint16_t move_from(std::int64_t place) const {
      const std::int64_t centre = place * kTrackStepsPerPlace;
      return kNoMove +
             std::clamp(std::clamp(centre, least, most) + length - centre, 1 - kNoMove, kNoMove - 1);
    }

    std::int64_t length, least, most, first, last;
  };
  courses_.resize(1 << kCourseBits);
  for (Row rest(tracks); !rest.empty(); rest = rest.subspan(kTrackSize)) {
    const Way eastward(rest[kPlace], rest[kVelocity]);
    const Way northward(rest[kPlace + 1], rest[kVelocity + 1]);
    for (std::int64_t east = eastward.first; east <= eastward.last; ++east) {
      for (std::int64_t north = northward.first; north <= northward.last; ++north) {
        const Number hash = hash_of_place(east, north);
        courses_[hash / 16] = {eastward.move_from(east), northward.move_from(north),
                               static_cast<std::uint16_t>(hash % 16)};
      }
    }
  }
}

// Each old place stays, moves or goes, and then come the new ones.
template <class Coder>
void ColumnModel::code_places(Coder& coder, std::array<Number, 2> vehicle, const Numbers& old, Numbers& now) {
  std::array<std::uint8_t, 2 * std::size_t{kMostPlaces}> moves;
  if constexpr (Coder::kEncodes) find_moves(old, now, moves.data());
  const std::uint8_t* move = moves.data();
  for (const Number place : old) {
    std::uint32_t east = Coder::kEncodes ? *move++ : 0;
    std::uint32_t north = Coder::kEncodes ? *move++ : 0;
    const Number hash = hash_of_place(vehicle[0] + static_cast<std::int8_t>((place >> 8) - vehicle[0]),
                                      vehicle[1] + static_cast<std::int8_t>(place - vehicle[1]));
    const Course course = courses_[hash / 16];
    const auto is_known = static_cast<Number>(course.check == hash % 16);
    coder.symbol(kEastIds(is_known * course.east), east);
    if (east >= kGone) continue;
    coder.symbol(kNorthIds(is_known * course.north), north);
    if constexpr (!Coder::kEncodes)
      now.push_back((place + (unzigzag(east) << 8) + unzigzag(north)) & UINT16_MAX);
  }
  const Number count = code(coder, kAddedId(), now.size());
  for (Number index = 0, east = 0; index < count; ++index) {
    Number place = Coder::kEncodes ? now[index] : 0;
    east = code(coder, kGapId(), place >> 8, east);
    // A region's streets stay where they are.
    Number band = place % 256 / 8;
    coder.symbol(kBandIds(east % 256 / 32), band);
    coder.bits(3, place);
    if constexpr (!Coder::kEncodes) now.push_back(east << 8 | band << 3 | place);
  }
  if constexpr (!Coder::kEncodes) std::ranges::sort(now);
}

// Each row is new, or is that of the old track after so many that have ended.
template <class Coder>
void ColumnModel::code_tracks(Coder& coder, Drift drift, const Numbers& old, Numbers& now) {
  constexpr Number kNew = UINT32_MAX;
  const Number ms = code(coder, kMsId(), drift.ms);
  const Number count = code(coder, kCountId(), now.size() / kTrackSize, old.size() / kTrackSize);
  Row rest(old);
  for (std::size_t at = 0; at < std::size_t{count} * kTrackSize; at += kTrackSize) {
    std::size_t ended = 0;
    if constexpr (Coder::kEncodes) {
      while (ended < rest.size() && rest[ended] < now[at]) ended += kTrackSize;
      ended = ended < rest.size() && rest[ended] == now[at] ? ended / kTrackSize : kNew;
    } else {
      now.resize(at + kTrackSize);
    }
    ended = code(coder, kTrackSourceId(), ended);
    if (ended != kNew) {
      Decoder::require(ended < rest.size() / kTrackSize);
      code_track(coder, ms, rest.subspan(ended * kTrackSize), std::span(now).subspan(at));
      rest = rest.subspan((ended + 1) * kTrackSize);
      continue;
    }
    for (std::size_t column = 0; column < kTrackSize; ++column) {
      const Number guess = at > 0 && column < kVelocity ? now[at - kTrackSize + column] : 0;
      now[at + column] = code(coder, kNewTrackIds(column), now[at + column], guess);
    }
  }
}

template <class Coder>
void ColumnModel::code_track(Coder& coder, Number ms, Row old, std::span<Number> now) {
  now[kId] = old[kId];
  // One that nobody has seen since has only coasted.
  const Number older = std::min<Number>(old[kAge] + (ms + 5) / 10, 255);
  const bool seen = code(coder, kSeenIds(std::min<Number>(old[kAge] / 5, 3)), now[kAge] + 1 < older) != 0;
  const bool is_fast = distance(old[kVelocity], 0) + distance(old[kVelocity + 1], 0) > 30;
  const std::size_t ids = kTrackIds(seen, is_fast, old[kSides] > 8, 0);
  now[kAge] = code(coder, ids + kAge, now[kAge], seen ? old[kAge] % 10 : older);
  for (std::size_t column = kVelocity; column <= kTraits; ++column)
    now[column] = code(coder, ids + column, now[column], old[column]);
  for (const std::size_t axis : {0, 1}) {
    const Number guess = old[kPlace + axis] + travel(old[kVelocity + axis], now[kVelocity + axis], ms);
    now[kPlace + axis] = code(coder, ids + kPlace + axis, now[kPlace + axis], guess);
  }
  // A round of votes takes the place of a tenth of the evidence.
  const bool affirms = old[kAffirmed] >= old[kDenied];
  const std::size_t lesser = affirms ? kDenied : kAffirmed;
  const std::size_t greater = affirms ? kAffirmed : kDenied;
  const Number evidence = old[kAffirmed] + old[kDenied];
  const std::size_t amount = old[lesser] == 0 ? 0 : old[lesser] < 12 ? 1 : 2;
  const std::size_t state = evidence < 250 ? 2 : affirms ? 1 : 0;
  const Number faded = state == 1 && seen ? old[lesser] / 11 : 0;
  now[lesser] = code(coder, kBeliefIds(seen, state, amount), now[lesser], old[lesser] - faded);
  now[greater] = code(coder, ids + (state == 2 ? kDenied : kAffirmed), now[greater], evidence - now[lesser]);
}

template void ColumnModel::code_plain(Encoder&, std::size_t, const Numbers&, Numbers&);
template void ColumnModel::code_plain(Decoder&, std::size_t, const Numbers&, Numbers&);
template void ColumnModel::code_pairs(Encoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_pairs(Decoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_places(Encoder&, std::array<Number, 2>, const Numbers&, Numbers&);
template void ColumnModel::code_places(Decoder&, std::array<Number, 2>, const Numbers&, Numbers&);
template void ColumnModel::code_tracks(Encoder&, Drift, const Numbers&, Numbers&);
template void ColumnModel::code_tracks(Decoder&, Drift, const Numbers&, Numbers&);

}  // namespace harborline::deltas
