#include "importer/utm.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <array>
#include <cmath>
#include <map>

#include "base/contains.h"

namespace harborline::importer {
namespace {

// EPSG numbers a datum's zones in a row, from a base.
struct ZoneCodes {
  int base;
  int first_zone;
  int last_zone;
  bool is_north;
};
constexpr ZoneCodes kZoneCodes[] = {{32600, 1, 60, true},   // WGS84
                                    {32700, 1, 60, false},  // WGS84
                                    {25800, 28, 38, true},  // ETRS89
                                    {26900, 1, 23, true}};  // NAD83

// A shift of datum has three lengths, three turns in seconds of arc, and a scale in millionths. Each of these
// moves a place by about two metres.
constexpr std::array kLargestShifts{2.0, 2.0, 2.0, 0.06, 0.06, 0.06, 0.3};

// To PROJ, a '+' before a parameter and spaces around its '=' mean nothing.
std::map<std::string, std::string> parameters_in(const std::string& projection) {
  std::string text = absl::AsciiStrToLower(projection);
  absl::RemoveExtraAsciiWhitespace(&text);
  text = absl::StrReplaceAll(text, {{" = ", "="}, {" =", "="}, {"= ", "="}, {", ", ","}});
  std::map<std::string, std::string> parameters;
  for (absl::string_view word : absl::StrSplit(text, absl::ByAnyChar(" \t\n"))) {
    absl::ConsumePrefix(&word, "+");
    absl::ConsumePrefix(&word, "init=");
    if (!word.empty())
      parameters.insert(std::pair<std::string, std::string>(absl::StrSplit(word, absl::ByAnyChar("=:"))));
  }
  return parameters;
}

bool fits_wgs84(const std::pair<const std::string, std::string>& parameter) {
  const auto& [key, value] = parameter;
  if (key == "ellps" || key == "datum") return value == "wgs84" || value == "grs80" || value == "nad83";
  if (key == "units" || key == "vunits") return value == "m";
  if (key == "proj") return value == "utm";
  if (key == "axis") return value == "enu";
  if (key != "towgs84")
    return contains(std::array{"epsg", "zone", "north", "south", "no_defs", "type", "wktext"}, key);
  std::size_t index = 0;
  for (const absl::string_view text : absl::StrSplit(value, ',')) {
    double shift = 0;
    if (index == kLargestShifts.size() || !absl::SimpleAtod(text, &shift) ||
        !(std::abs(shift) < kLargestShifts[index++]))
      return false;
  }
  return true;
}

}  // namespace

std::optional<UtmZone> utm_zone_of(const std::string& projection) {
  std::map<std::string, std::string> parameters = parameters_in(projection);
  if (!std::ranges::all_of(parameters, fits_wgs84)) return std::nullopt;
  int number = 0;
  if (parameters.contains("proj") && absl::SimpleAtoi(parameters["zone"], &number))
    return UtmZone{number, !parameters.contains("south")};
  if (!absl::SimpleAtoi(parameters["epsg"], &number)) return std::nullopt;
  for (const ZoneCodes& codes : kZoneCodes) {
    if (number >= codes.base + codes.first_zone && number <= codes.base + codes.last_zone)
      return UtmZone{number - codes.base, codes.is_north};
  }
  return std::nullopt;
}

}  // namespace harborline::importer
