// Finding a vehicle's holder, and what the holder does with what finds it.
#include "base/error.h"
#include "region/region.h"
#include "region/rhythm.h"

namespace harborline::region {
namespace {

// Enough for a stale hint, the home, and a few handoffs that the home has not heard of.
constexpr std::uint8_t kMostHops = 8;
constexpr std::size_t kMostOpenInquiries = 1024;

}  // namespace

void Region::run_errand(Errand errand, std::optional<RegionId> likely_holder, Now now) {
  if (setup_.stands_in) return;
  const auto* stray = std::get_if<StrayReport>(&errand.purpose);
  if (stray != nullptr && (raw(stray->origin) >= setup_.city.region_count() ||
                           stray->sender.vehicle != errand.vehicle || fault_in(stray->report))) {
    return;
  }
  Held* held = holdings_.find(errand.vehicle);
  if (held == nullptr) {
    if (const auto onward = likely_holder ? likely_holder : custody_.towards_holder(errand.vehicle)) {
      // A report that comes back to its origin has overtaken the dossier, which is on its way.
      const bool came_back = stray != nullptr && stray->origin == setup_.id && errand.hops > 0;
      if (!came_back && errand.hops++ < kMostHops) outlet_.send(*onward, std::move(errand), now);
      return;
    }
    if (auto woken = custody_.wake(errand.vehicle, stray != nullptr)) {
      held = take_in(std::move(*woken), now.mono);
      if (held == nullptr) return;
    }
  }
  if (stray == nullptr) {
    open_inquiry(errand.vehicle, std::get<Inquiry>(std::move(errand.purpose)), held, now);
  } else if (held != nullptr) {
    take_stray(*stray, *held, now);
  }
}

void Region::take_stray(const StrayReport& stray, Held& held, Now now) {
  const City& city = setup_.city;
  const Vec2 position = city.plane().to_plane(stray.report.position);
  const auto serving = city.serving_segment(position, stray.origin);
  if (!serving) return;
  const bool within_sight = city.tracked_area(setup_.id).contains(position);
  if (within_sight) fuse(stray.sender, stray.report, position, &held, now);

  // The errand itself shows that its origin is up, unless it lay long in a queue.
  const bool recent =
      now.wall - stray.report.measured <= kOldestReport && !held.overtook(stray.report.measured, now);
  if (recent && stray.origin != setup_.id && city.segment(*serving).region == stray.origin) {
    held.leaving_for = stray.origin;
    commit_early_ |= !within_sight;
  }
}

void Region::open_inquiry(VehicleId vehicle, Inquiry inquiry, Held* held, Now now) {
  if (open_inquiries_.size() >= kMostOpenInquiries) return;
  Finding finding{.return_address = std::move(inquiry.return_address)};
  if (held != nullptr) {
    held->last_report = now.mono;
    if (inquiry.clearance && inquiry.clearance->through_serial != held->dossier.flags_raised) {
      finding.refusal = fmt::format("the vehicle's latest flag is number {}, not {}",
                                    held->dossier.flags_raised, inquiry.clearance->through_serial);
    } else if (inquiry.clearance && held->dossier.stamp().flags > 0) {
      engine_.close(vehicle, held->dossier, now.mono);
      held->dossier.clear_flags();
      archive_.add(std::move(*inquiry.clearance));
      last_input_ = now.mono;
    }
  }
  open_inquiries_.push_back({vehicle, std::move(finding)});
}

Held* Region::take_in(custody::Received received, Instant now) {
  const VehicleId vehicle = received.vehicle;
  Held* held = holdings_.take_in(std::move(received), now);
  if (held != nullptr) commit_early_ |= !stamps_.see(vehicle, held->dossier.stamp(), now);
  return held;
}

void Region::send_letters(Now now) {
  for (custody::Letter& letter : custody_.take_letters())
    outlet_.send(letter.to, CustodyLetter{std::move(letter.body)}, now);
}

}  // namespace harborline::region
