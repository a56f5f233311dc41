#pragma once

#include <array>

#include "diagnosis/surroundings.h"
#include "diagnosis/verdict.h"

namespace harborline::diagnosis {

// Finds what a sender always leaves out, of what its neighbours agree is in its plain view.
class CoverageCheck {
 public:
  void add(const Sender& sender, std::span<const Reference> references);

  Verdict sectors() const;
  Verdict classes() const;
  Verdict reach() const;
  Verdict thinning() const;

 private:
  static constexpr std::size_t kSectors = 36;

  struct Tally {
    float looks = 0;
    float hits = 0;
  };
  // Clockwise, from the sender's heading.
  struct Arc {
    std::size_t first = 0;
    std::size_t count = 0;

    bool has(std::size_t sector) const { return (sector + kSectors - first) % kSectors < count; }
  };

  void look_for(const Detection& object, const Sender& sender, std::span<const Detection> listed,
                bool sees_sender);
  Tally outside(Arc arc, bool is_of_all_classes) const;
  Tally outside(Arc arc) const;
  Arc blind_arc() const;
  bool is_dead() const;

  // Looks, and those that it answered, by sector and class. They stop when one is full.
  std::vector<std::array<std::array<std::uint16_t, 2>, kObjectClassCount>> near_;
  // Misses that no wall beside a standing sender explains: it was moving, or the thing missed saw it.
  std::array<float, kSectors> telling_misses_{};
  std::array<float, kSectors> listed_in_{};
  std::array<float, kObjectClassCount> listed_as_{};
  std::array<float, 12> looks_by_range_{};  // At vehicles, in steps of 5 m.
  float farthest_m_ = 0;
  // Looks at neighbours that say they are near and in its view, since it last listed anything.
  float near_senders_ = 0;
  float declared_range_m_ = 0;
  Tally in_latest_;  // Of the objects that it has listed lately, those in its latest report.
};

}  // namespace harborline::diagnosis
