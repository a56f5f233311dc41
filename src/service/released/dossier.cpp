#include "released/dossier.h"

#include "base/codec.h"
#include "judge/dossier.h"
#include "judge/dossier.pb.h"
#include "schema/message.h"

namespace harborline::released {
namespace {

using namespace judge;

// No positional dossier begins so: its first field is a number in its shortest form, and this is a long zero.
constexpr std::string_view kMagic{"\x80\x00", 2};

// The evidence that convicted a pair, and the slow sum.
constexpr float kPairNats = 12;
constexpr float kSlowNats = 26;
constexpr float kVelocitySteps = 50;
constexpr std::uint8_t kFlaggedTier = 2;

struct ReleasedPair {
  FlagKind kind{};
  ObjectClass object{};
  Vec2 position;
  std::array<std::int16_t, 2> velocity{};
  float against = 0, leniency = 0;
  std::uint8_t tier = 0, returns = 0;
  bool proven = false, lingered = false;
  float credit = 0, run_s = 0, adrift_s = 0, quiet_s = 0;

  void fields(auto& io) {
    io(kind, object, position, velocity, against, leniency,
       Sparse{tier, returns, proven, lingered, credit, run_s, adrift_s, quiet_s});
  }
};

struct ReleasedDossier {
  std::uint64_t version = 0;
  std::uint32_t flags_raised = 0, flags = 0;
  float trust = 0, agreed = 0, disagreed = 0, slow_sum = 0;
  Vec2 shift;
  float turn_rad = 0, lead_s = 0;
  std::uint8_t reports_to_recover = 0;
  float recent_losses = 0;
  WallTime judged;
  std::vector<ReleasedPair> pairs;

  void fields(auto& io) {
    io(Varint{version}, Varint{flags_raised}, Varint{flags}, trust, agreed, disagreed, slow_sum, shift,
       turn_rad, lead_s, reports_to_recover, recent_losses, judged, pairs);
  }
};

// It keeps the share of a conviction that it had reached.
Pair pair_of(const ReleasedPair& old, std::uint32_t serial) {
  const float share = std::clamp((old.against - old.credit) / kPairNats, 0.0F, 0.99F);
  const Lie lie = old.kind == FlagKind::kHidden    ? Lie::kHidden
                  : old.kind == FlagKind::kPhantom ? Lie::kPhantom
                                                   : Lie::kMoved;
  const Family family = family_of(old.object, 0).value_or(Family::kPedestrian);
  const float limit_s = kLimitsS[raw(lie)][raw(family)];
  return {.lie = lie,
          .object = old.object,
          .family = family,
          .sudden = lie == Lie::kHidden,
          .position = old.position,
          .velocity = Vec2{static_cast<float>(old.velocity[0]), static_cast<float>(old.velocity[1])} *
                      (1 / kVelocitySteps),
          .cues = lie == Lie::kHidden ? open_view(kClearNats) : Cues{kHorizon},
          .strength = kHorizon,
          .length_s = std::max(share * limit_s, kReportS),
          .limit_s = limit_s,
          .quiet_s = std::max(old.quiet_s, 0.0F),
          .serial = old.tier == kFlaggedTier ? serial : 0};
}

std::optional<Dossier> read_positional(ByteView bytes) {
  auto old = decode<ReleasedDossier>(bytes);
  if (!old || old->flags > old->flags_raised || old->trust < 0 || old->trust > 1 ||
      std::min({old->agreed, old->disagreed, old->slow_sum}) < 0)
    return std::nullopt;
  Dossier dossier{.version = old->version,
                  .flags_raised = old->flags_raised,
                  .history = static_cast<float>(old->flags),
                  .trust = old->trust,
                  .broad = {old->agreed, old->disagreed},
                  .slow_sum = std::min(old->slow_sum / kSlowNats, 0.99F),
                  .bearings = {.alignment = {old->shift, old->turn_rad, old->lead_s},
                               .recovery_s = static_cast<float>(old->reports_to_recover) * kReportS,
                               .lost_s = std::clamp(old->recent_losses * kLossS, 0.0F, 2 * kFreeLostS)},
                  .source = {.judged = old->judged}};
  std::ranges::stable_sort(old->pairs, std::greater{}, &ReleasedPair::against);
  old->pairs.resize(std::min(old->pairs.size(), kMaxPairs));
  for (const ReleasedPair& pair : old->pairs) dossier.pairs.push_back(pair_of(pair, old->flags_raised));
  const auto flagged = std::ranges::find(old->pairs, kFlaggedTier, &ReleasedPair::tier);
  for (std::uint32_t back = std::min<std::uint32_t>(old->flags, kMaxOpenFlags); back > 0; --back) {
    dossier.open_flags.push_back({old->flags_raised - back + 1,
                                  flagged != old->pairs.end() ? flagged->kind : FlagKind{},
                                  HoldCause::kUpgrade});
  }
  // Trust is now shown in coarser steps, and one version has one trust.
  if (dossier.stamp().trust != old->trust) ++dossier.version;
  return dossier;
}

// 0.4.0 had other numbers in the places of a pair's `agreed_s` and `piece`, and kept fewer cues of a run of
// misses. Those are taken to be as in the open, so that no evidence is lost. False if nothing is to change.
bool convert_pairs(google::protobuf::RepeatedField<std::int32_t>& column) {
  constexpr int kHasBeta = 1 << 12;
  constexpr int kHasHeights = 1 << 14;
  constexpr std::size_t kAgreed = 6, kLength = 7, kPiece = 12, kNumbers = 13, kCuesOfAMiss = 14;
  constexpr float kCueSteps = 200;
  if (column.empty() || (column[0] & kHasBeta) != 0) return false;
  std::vector<std::int32_t> converted;
  for (std::span<const std::int32_t> rest(column.data(), column.size()); !rest.empty();) {
    if (rest.size() < kNumbers) return false;
    const std::size_t cues = rest[kLength] == 0 ? 0 : (rest[0] & 7) == raw(Lie::kHidden) ? kCuesOfAMiss : 1;
    if (rest.size() < kNumbers + cues) return false;
    const auto old = rest.first(kNumbers + cues);
    const auto pair = converted.insert(converted.end(), old.begin(), old.end());
    pair[0] |= kHasBeta | kHasHeights;
    pair[kAgreed] = pair[kPiece] = 0;
    for (std::size_t cue = cues; cues == kCuesOfAMiss && cue < kCueCount; ++cue)
      converted.push_back(static_cast<std::int32_t>(std::lround(open_view(0).at(cue) * kCueSteps)));
    rest = rest.subspan(old.size());
  }
  column.Assign(converted.begin(), converted.end());
  return true;
}

// Up to 0.5.0, a pair's place and velocity and the cues of distance and speed had finer steps.
bool coarsen_pairs(google::protobuf::RepeatedField<std::int32_t>& column) {
  constexpr int kHasProvisional = 1 << 13;
  constexpr int kHasPeak = 1 << 16;
  constexpr int kIsCoarse = 1 << 17;
  constexpr std::size_t kLength = 7, kNumbers = 13, kCuesOfAMiss = 28;
  if (column.empty() || (column[0] & kIsCoarse) != 0) return false;
  for (std::span<std::int32_t> rest(column.mutable_data(), column.size()); rest.size() >= kNumbers;) {
    const std::size_t head =
        kNumbers + ((rest[0] & kHasProvisional) != 0 ? 2 : 0) + ((rest[0] & kHasPeak) != 0 ? 1 : 0);
    const std::size_t cues = rest[kLength] == 0 ? 0 : (rest[0] & 7) == raw(Lie::kHidden) ? kCuesOfAMiss : 1;
    if (rest.size() < head + cues) break;
    rest[0] |= kIsCoarse;
    for (std::int32_t& number : rest.subspan(2, 4))
      number = static_cast<std::int32_t>(std::lround(number / 4.0));
    if (cues == kCuesOfAMiss) {
      for (const Cue cue : {kDistanceM, kFirstDistanceM}) rest[head + cue] /= 20;
      for (const Cue cue : {kPassingMps, kLeastPassingMps})
        rest[head + cue] = static_cast<std::int32_t>(std::ceil(rest[head + cue] / 10.0));
    }
    rest = rest.subspan(head + cues);
  }
  return true;
}

// And the vehicle's place and alignment were floats.
bool convert_pose(pb::Dossier& dossier) {
  if (dossier.released_alignment().empty()) return false;
  const auto convert = [](auto& floats, std::span<const float> steps, auto& out) {
    for (int index = 0; index < std::min<int>(floats.size(), std::ssize(steps)); ++index)
      out.Add(static_cast<std::int32_t>(std::lround(floats[index] * steps[index])));
    floats.Clear();
  };
  convert(*dossier.mutable_released_alignment(), std::array{64.0F, 64.0F, 4096.0F, 1024.0F},
          *dossier.mutable_alignment());
  convert(*dossier.mutable_released_position(), std::array{32.0F, 32.0F}, *dossier.mutable_position());
  return true;
}

}  // namespace

void convert_dossier(std::string& stored) {
  if (!stored.starts_with(kMagic)) {
    if (const auto old = read_positional(schema::bytes_in(stored)))
      stored = schema::field_of(judge::stored(*old));
  } else if (auto message = schema::parse<pb::Dossier>(schema::bytes_in(stored).subspan(kMagic.size()))) {
    const std::array changed{convert_pairs(*message->mutable_pairs()),
                             coarsen_pairs(*message->mutable_pairs()), convert_pose(*message)};
    if (std::ranges::count(changed, true) > 0) stored = std::string(kMagic) + message->SerializeAsString();
  }
}

}  // namespace harborline::released
