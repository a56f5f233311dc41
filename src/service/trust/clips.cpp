#include "trust/clips.h"

#include "base/contains.h"

namespace harborline::trust {
namespace {

// A flood of reports doesn't shorten a clip.
constexpr Duration kLeastSampleGap = 80ms;
// No vehicle sees farther, so the search for testimony skips those beyond.
constexpr float kFarthestWitnessM = 150;

// Those that contradict the suspect come first.
std::vector<Testimony> testimonies(const Moment& moment, const Conviction& subject) {
  std::vector<Testimony> against;
  std::vector<Testimony> along;
  for (const fusion::Voter& voter : moment.voters.all()) {
    if (!voter.counted || voter.group == moment.suspect.group ||
        norm_squared(voter.standpoint - subject.position) > fusion::square(kFarthestWitnessM)) {
      continue;
    }
    const auto vote = std::ranges::find(voter.votes, subject.track, &fusion::Vote::object);
    if (vote == voter.votes.end() || vote->weight == 0) continue;
    const bool saw = affirms(vote->claim.stance);
    (saw == (subject.kind != FlagKind::kPhantom) ? against : along)
        .push_back({voter.vehicle, voter.standpoint, saw});
    if (against.size() == kMaxTestimonies) break;
  }
  along.resize(std::min(along.size(), kMaxTestimonies - against.size()));
  against.insert(against.end(), along.begin(), along.end());
  return against;
}

EvidenceSample sample_of(const Moment& moment, const Conviction& subject) {
  EvidenceSample sample{.standpoint = moment.view.standpoint, .witnesses = testimonies(moment, subject)};
  for (const Look& look : moment.looks) {
    if (look.track != subject.track) continue;
    if (look.claim >= 0) {
      const fusion::Claim& claim = moment.view.claims[look.claim];
      sample.claimed = {claim.kind, claim.position, size_or_typical(claim.size.value(), claim.kind)};
    } else if (look.finding == Finding::kSaw) {
      sample.claimed = {look.object, look.position, moment.tracks[look.slot].size};
    }
    if (look.others.seen > look.others.missed)
      sample.reference = {look.object, look.position, moment.tracks[look.slot].size};
  }
  return sample;
}

}  // namespace

void Clips::record(const Moment& moment, const Dossier& dossier, std::span<const Conviction> convictions) {
  const auto convicted = [&](ObjectId track) {
    return std::ranges::find(convictions, track, &Conviction::track) != convictions.end();
  };
  const auto open = [&](const Pair& pair) { return pair.tier == Tier::kSecond || convicted(pair.track); };
  std::erase_if(clips_, [&](const Clip& clip) {
    return std::ranges::none_of(dossier.pairs,
                                [&](const Pair& pair) { return pair.track == clip.track && open(pair); });
  });
  for (const Pair& pair : dossier.pairs) {
    if (!open(pair)) continue;
    auto clip = std::ranges::find(clips_, pair.track, &Clip::track);
    if (clip == clips_.end()) clip = clips_.insert(clip, {pair.track});
    const bool due = clip->samples.empty() || moment.now - clip->samples.back().first >= kLeastSampleGap;
    if (!(convicted(pair.track) || (due && pair.quiet_s == 0))) continue;
    EvidenceSample sample = sample_of(moment, {pair.kind, pair.object, pair.position, pair.track});
    sample.sum = pair.net();
    sample.pair_score = pair.score();
    sample.trust = dossier.trust;
    if (clip->samples.size() == kMaxEvidenceSamples) clip->samples.pop_front();
    clip->samples.emplace_back(moment.now, std::move(sample));
  }
}

FlagEvidence Clips::evidence(const Moment& moment, const Conviction& conviction) const {
  FlagEvidence evidence{.flag = {.vehicle = moment.suspect.vehicle,
                                 .kind = conviction.kind,
                                 .object = conviction.object,
                                 .position = conviction.position}};
  std::vector<VehicleId>& witnessed_by = evidence.flag.witnessed_by;
  const auto name = [&](const std::vector<Testimony>& witnesses) {
    for (const Testimony& testimony : witnesses) {
      if (testimony.saw == (conviction.kind != FlagKind::kPhantom) &&
          !contains(witnessed_by, testimony.vehicle))
        witnessed_by.push_back(testimony.vehicle);
    }
  };
  name(testimonies(moment, conviction));
  const auto clip = std::ranges::find(clips_, conviction.track, &Clip::track);
  if (clip == clips_.end()) return evidence;
  for (const auto& [time, sample] : clip->samples) {
    evidence.samples.push_back(sample);
    evidence.samples.back().before_flag = moment.now - time;
  }
  // A refutation outlasts its witnesses' view by a moment.
  for (auto sample = evidence.samples.rbegin(); sample != evidence.samples.rend() && witnessed_by.size() < 2;
       ++sample)
    name(sample->witnesses);
  return evidence;
}

}  // namespace harborline::trust
