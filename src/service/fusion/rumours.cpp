#include "fusion/rumours.h"

#include <numeric>

#include "base/contains.h"
#include "tracker/scene.h"

namespace harborline::fusion {
namespace {

using tracker::in_seconds;

// Nobody aligns an unbound sender, so two sightings this near are of one object. More hides a rumour behind a
// neighbour of its kind, and less shows more objects twice.
constexpr float kSameWithinM = 2.5F;
// Two rumours with no sender in common join again once they are this near. More makes them flicker.
constexpr float kRejoinedWithinM = 1.2F;
// A word is shown in place of one that is so much older. Less jumps between senders, and more lags behind.
constexpr Duration kFresherBy = 200ms;
// Of one rumour. More bridges more senders, and costs each of their sightings more.
constexpr std::size_t kMostWords = 64;
constexpr std::uint64_t kNoList = UINT64_MAX;  // Of a word that has left its rumour.
// Two senders whose velocities differ by more don't mean one object.
constexpr float kSameWithinMps = 5;
// Any sender may be thinned, and then gives an object again in its first list after so long or so far.
constexpr float kRelistedAfterS = 1;
constexpr float kRelistedAfterM = 4;
constexpr float kGraceS = std::chrono::duration<float>(Rumours::kLongestLife).count() - kRelistedAfterS;

bool is_in(const Area& area, tracker::Claim claim, Vec2 place) {
  claim.position = place;
  return area.contains(place) || (claim.extent_m() > 0 && area.meets(claim.ground()));
}

}  // namespace

Vec2 Rumours::Word::place_at(Instant time) const {
  return claim.position + claim.velocity * in_seconds(time - seen);
}

bool Rumours::Word::has_lapsed(Instant now) const {
  return now - seen > kLongestLife ||
         (in_seconds(heard - seen) - kGraceS) * norm(claim.velocity) > kRelistedAfterM;
}

void Rumours::find_tracks(ObjectClass kind, Vec2 place, Instant time, tracker::Tracks& tracks, Instant now) {
  tracks.near(Bounds::around(place, kSameWithinM), time, near_);
  std::erase_if(near_, [&](tracker::Slot slot) {
    return !confusable(kind, tracks[slot].kind) ||
           norm_squared(tracks.position(slot, time) - place) >= square(kSameWithinM) ||
           !tracker::shows(tracks[slot], now);
  });
}

// A track stands for one claim of a list, the nearest first.
std::vector<Rumours::Company> Rumours::company_of(const tracker::View& view, tracker::Tracks& tracks,
                                                  Instant now) {
  std::vector<Company> company;
  std::vector<std::tuple<float, std::size_t, tracker::Slot>> pairs;
  for (const tracker::Claim& claim : view.claims) {
    find_tracks(claim.kind, claim.position, view.measured, tracks, now);
    for (const tracker::Slot slot : near_)
      pairs.emplace_back(norm_squared(tracks.position(slot, view.measured) - claim.position), company.size(),
                         slot);
    company.push_back({.neighbours = near_.size()});
  }
  std::ranges::sort(pairs);
  std::vector<tracker::Slot> taken;
  for (const auto& [apart_m2, index, slot] : pairs) {
    if (company[index].own != tracker::kNoSlot || contains(taken, slot)) continue;
    company[index] = {slot, company[index].neighbours - 1};
    taken.push_back(slot);
  }
  return company;
}

void Rumours::cover(Word word, Company company, const tracker::Tracks& tracks, Instant now) {
  Cover& under = covers_[company.own];
  under.generation = tracks[company.own].generation;
  under.neighbours = company.neighbours;
  auto place = std::ranges::find(under.words, word.sender, &Word::sender);
  if (place == under.words.end()) {
    place = std::ranges::find_if(under.words, [now](const Word& one) { return one.has_lapsed(now); });
  } else if (!word.claim.has_velocity) {
    // One sighting on a track may be of something that it passes, and a second shows that they go together.
    word.claim.velocity = tracks.velocity(company.own);
  }
  if (place != under.words.end()) {
    *place = word;
  } else if (under.words.size() < kMostWords) {
    under.words.push_back(word);
  }
}

void Rumours::uncover(const tracker::Tracks& tracks, Instant now) {
  absl::erase_if(covers_, [&](auto& entry) {
    const tracker::Slot slot = entry.first;
    Cover& under = entry.second;
    const bool is_shown = tracks.holds(slot, under.generation) && tracker::shows(tracks[slot], now);
    if (!is_shown & (under.words.size() == kMostWords)) lacks_until_ = now + kLongestLife;
    std::erase_if(under.words, [now](const Word& word) { return word.has_lapsed(now); });
    for (Word& word : under.words) {
      const bool is_near = norm(tracks.position(slot, now) - word.place_at(now)) < tracker::kShownWithinM;
      if (!(is_shown & is_near) && !std::exchange(word.is_left, true)) refile(word, under.neighbours, now);
    }
    return !is_shown | under.words.empty();
  });
}

// Its sender may have a word for the same object from another list, for which no track stood.
void Rumours::refile(const Word& word, std::size_t neighbours, Instant now) {
  for (Rumour& rumour : rumours_) {
    const auto own = std::ranges::find(rumour.words, word.sender, &Word::sender);
    if (own == rumour.words.end() || own->seen == word.seen ||
        !confusable(own->claim.kind, word.claim.kind) ||
        norm_squared(own->place_at(now) - word.place_at(now)) >= square(kRejoinedWithinM))
      continue;
    if (own->seen < word.seen) std::tie(*own, rumour.neighbours) = std::pair(word, neighbours);
    return;
  }
  const bool may_begin = std::ranges::count(rumours_, word.sender, &Rumour::begun_by) < kMostOfOneSender;
  if (Rumour* rumour = file(word, kNoList, may_begin, now)) rumour->neighbours = neighbours;
}

// In the list's own order, a claim could take the rumour of its neighbour, and would not be shown.
std::vector<std::size_t> Rumours::nearest_first(const tracker::View& view) const {
  std::vector<float> apart_m2(view.claims.size(), square(kSameWithinM));
  for (const Rumour& rumour : rumours_) {
    const Word& shown = rumour.words.front();
    const Vec2 place = shown.place_at(view.measured);
    for (std::size_t index = 0; const tracker::Claim& claim : view.claims) {
      if (confusable(claim.kind, shown.claim.kind))
        apart_m2[index] = std::min(apart_m2[index], norm_squared(claim.position - place));
      ++index;
    }
  }
  std::vector<std::size_t> order(view.claims.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return apart_m2[index]; });
  return order;
}

// Two claims of one list are two objects.
Rumours::Rumour* Rumours::match(const Word& word, std::uint64_t list, Instant now) {
  Rumour* nearest = nullptr;
  Rumour* older = nullptr;  // That is as good, and that only others list.
  float least_m2 = square(kSameWithinM);
  Rumour* joinable = nullptr;
  const Instant time = list == kNoList ? now : word.seen;
  for (Rumour& rumour : rumours_) {
    const Word& first = rumour.words.front();
    const float apart_m2 = norm_squared(first.place_at(time) - word.place_at(time));
    if (apart_m2 >= square(kSameWithinM) || !confusable(word.claim.kind, first.claim.kind) ||
        rumour.list == list)
      continue;
    const bool is_own = contains(rumour.words, word.sender, &Word::sender);
    if (is_own ? list == kNoList
               : norm_squared(word.claim.velocity - first.claim.velocity) > square(kSameWithinMps))
      continue;
    if (apart_m2 < least_m2) std::tie(least_m2, nearest, older) = std::tuple(apart_m2, &rumour, joinable);
    if (!is_own && joinable == nullptr && apart_m2 < square(kRejoinedWithinM)) joinable = &rumour;
  }
  if (older == nullptr || nearest->words.size() > 1 || nearest->words.front().sender != word.sender)
    return nearest;
  rumours_.erase(rumours_.begin() + (nearest - rumours_.data()));
  return older;
}

Rumours::Rumour* Rumours::file(const Word& word, std::uint64_t list, bool may_begin, Instant now) {
  Rumour* rumour = match(word, list, now);
  if (rumour == nullptr && may_begin && rumours_.size() < kMost)
    return &rumours_.emplace_back(Rumour{{word}, word.sender});
  if (rumour != nullptr) {
    std::vector<Word>& words = rumour->words;
    auto own = std::ranges::find(words, word.sender, &Word::sender);
    if (own == words.end() && words.size() < kMostWords) own = words.insert(own, word);
    if (own != words.end()) {
      *own = word;
      if (word.seen - words.front().seen > kFresherBy) std::swap(*own, words.front());
      return rumour;
    }
  }
  lacks_until_ = now + kLongestLife;
  return nullptr;
}

void Rumours::regroup(Instant now) {
  std::vector<std::pair<Word, std::size_t>> strays;
  for (Rumour& rumour : rumours_) {
    std::erase_if(rumour.words, [now](const Word& word) { return word.has_lapsed(now); });
    if (rumour.words.size() < 2) continue;
    std::erase_if(rumour.words, [&, shown = rumour.words.front().place_at(now)](const Word& word) {
      const bool has_left = norm_squared(word.place_at(now) - shown) >= square(kSameWithinM);
      if (has_left) strays.emplace_back(word, rumour.neighbours);
      return has_left;
    });
  }
  std::erase_if(rumours_, [](const Rumour& rumour) { return rumour.words.empty(); });
  for (const auto& [word, neighbours] : strays) {
    if (Rumour* rumour = file(word, kNoList, true, now)) rumour->neighbours = neighbours;
  }
}

bool Rumours::hear(tracker::View& view, const Area& area, tracker::Tracks& tracks, Instant now) {
  std::erase_if(rumours_, [now](const Rumour& rumour) {
    return std::ranges::all_of(rumour.words, [now](const Word& word) { return word.has_lapsed(now); });
  });
  uncover(tracks, now);
  bool whole = 0 == std::erase_if(view.claims, [&](const tracker::Claim& claim) {
                 return norm_squared(claim.position - view.standpoint) > square(kFarthestM);
               });
  const VehicleId sender = view.sender.vehicle;
  auto begun = std::ranges::count(rumours_, sender, &Rumour::begun_by);
  ++lists_;
  for (Rumour& rumour : rumours_) {
    const auto own = std::ranges::find(rumour.words, sender, &Word::sender);
    if (own != rumour.words.end()) own->heard = view.measured;
  }
  const auto company = company_of(view, tracks, now);
  for (const std::size_t index : nearest_first(view)) {
    tracker::Claim claim = view.claims[index];
    if (!is_in(area, claim, claim.position)) continue;
    if (!claim.has_heading) {
      claim.heading =
          norm_squared(claim.velocity) > 1 ? heading_from_degrees(heading_of(claim.velocity)) : view.ahead;
    }
    if (company[index].own != tracker::kNoSlot) {
      cover({claim, view.measured, sender}, company[index], tracks, now);
      continue;
    }
    const std::size_t before = rumours_.size();
    Rumour* rumour = file({claim, view.measured, sender}, lists_, begun < kMostOfOneSender, now);
    begun += rumours_.size() > before ? 1 : 0;
    whole &= rumour != nullptr;
    if (rumour == nullptr) continue;
    rumour->neighbours = company[index].neighbours;
    rumour->list = lists_;
  }
  return whole;
}

bool Rumours::add_to(std::vector<SceneObject>& objects, const Area& area, tracker::Tracks& tracks,
                     Instant now) {
  regroup(now);
  uncover(tracks, now);
  const auto tracked = std::ssize(objects);
  for (Rumour& rumour : rumours_) {
    const Word& word = rumour.words.front();
    const tracker::Claim& claim = word.claim;
    const Vec2 place = word.place_at(now);
    if (objects.size() == kMaxSceneObjects || !is_in(area, claim, place)) continue;
    find_tracks(claim.kind, place, now, tracks, now);
    if (near_.size() > rumour.neighbours) continue;
    if (!rumour.id) rumour.id = tracks.ids().next();
    objects.push_back({.id = *rumour.id,
                       .kind = claim.kind,
                       .position = place,
                       .velocity = claim.velocity,
                       .heading_deg = degrees_of(claim.heading),
                       .size = size_or_typical(claim.size, claim.kind),
                       .age_s = std::max(in_seconds(now - word.seen), 0.0F),
                       .sigma_m = kSameWithinM});
  }
  const auto first = objects.begin() + tracked;
  std::ranges::sort(first, objects.end(), {}, &SceneObject::id);
  std::ranges::inplace_merge(objects, first, {}, &SceneObject::id);
  return now >= lacks_until_;
}

}  // namespace harborline::fusion
