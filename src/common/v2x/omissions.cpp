#include "v2x/omissions.h"

#include <fmt/format.h>

namespace harborline::v2x {
namespace {

// Time for a CPM to describe its sensors twice.
constexpr std::size_t kEnoughReports = 20;

}  // namespace

void Omissions::note(const Translation& translation) {
  if (!translation.is_list) return;
  ++reports_;
  without_heading_ += translation.report.heading() ? 0 : 1;
  objects_ += translation.report.objects.size();
  for (const Detection& object : translation.report.objects) {
    without_velocity_ += object.velocity ? 0 : 1;
    without_class_ += object.kind == ObjectClass::kUnknown ? 1 : 0;
  }
}

std::vector<std::string> Omissions::phrases(const SenderTranslator& sender) const {
  std::vector<std::string> phrases;
  if (reports_ < kEnoughReports) return phrases;
  const Outfit& outfit = sender.outfit();
  if (without_heading_ == reports_) phrases.emplace_back("it gives no heading");
  if (objects_ > 0 && without_velocity_ == objects_) phrases.emplace_back("its objects have no velocity");
  if (objects_ > 0 && without_class_ == objects_) phrases.emplace_back("its objects have no class");
  if (outfit.station == Station::kVehicle && outfit.size.length == 0)
    phrases.emplace_back("no length is enrolled, so it is taken for a car");
  if (is_syntax_of(outfit.format, Syntax::kCpm) && !sender.knows_sensors())
    phrases.push_back(fmt::format("it describes no sensors, so it answers for {} m and {} degrees",
                                  outfit.range_m, outfit.fov_deg));
  if (sender.header().is_speed_belied())
    phrases.emplace_back("the speed in its GeoNetworking header does not fit its places, and is not used");
  if (sender.header().is_heading_belied())
    phrases.emplace_back("the heading in its GeoNetworking header does not fit its places, and is not used");
  if (!sender.unknown_fields().empty())
    phrases.push_back(fmt::format("its JSON has unknown fields, which are skipped: {:?}",
                                  fmt::join(sender.unknown_fields(), ", ")));
  if (sender.has_unchecked_signature())
    phrases.emplace_back("its signatures are not checked, since they come with no GeoNetworking");
  return phrases;
}

}  // namespace harborline::v2x
