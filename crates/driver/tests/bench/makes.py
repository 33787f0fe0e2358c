"""The bench relay of each protocol."""

from circuit import Relay
from modbus_relay import ModbusRelay

MAKES: dict[str, type[Relay]] = {"modbus": ModbusRelay}
